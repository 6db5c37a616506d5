waybill_add_layer(process waybill_event waybill_metrics absl::cord nlohmann_json::nlohmann_json)
