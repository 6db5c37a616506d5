waybill_add_layer(coordinator waybill_manifest waybill_rpc PkgConfig::grpc)
