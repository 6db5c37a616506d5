waybill_add_layer(gateway waybill_query nlohmann_json::nlohmann_json OpenSSL::Crypto)
