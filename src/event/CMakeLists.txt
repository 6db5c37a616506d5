waybill_add_layer(event waybill_common
                      simdjson::simdjson absl::strings absl::time PkgConfig::isal PkgConfig::zstd re2)
