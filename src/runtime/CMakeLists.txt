waybill_add_layer(runtime waybill_common Threads::Threads PkgConfig::uring)
