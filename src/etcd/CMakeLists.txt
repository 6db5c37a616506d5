waybill_add_layer(etcd waybill_runtime waybill_proto PkgConfig::grpc)
