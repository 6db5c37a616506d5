waybill_add_layer(part waybill_runtime waybill_event PkgConfig::lz4 PkgConfig::zstd)
