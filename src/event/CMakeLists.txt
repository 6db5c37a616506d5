waybill_add_layer(event waybill_common simdjson::simdjson absl::time)
