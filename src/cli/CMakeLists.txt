waybill_add_layer(cli waybill_node CLI11::CLI11 tomlplusplus::tomlplusplus)
