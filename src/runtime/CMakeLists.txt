waybill_add_layer(runtime waybill_common OpenSSL::SSL Threads::Threads PkgConfig::uring)
