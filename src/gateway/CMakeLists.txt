waybill_add_layer(gateway waybill_coordinator nlohmann_json::nlohmann_json OpenSSL::Crypto)
