# libcurl is not linked: s3/curl_library.cpp loads it.
find_package(CURL 7.88 REQUIRED)
find_package(EXPAT REQUIRED)
waybill_add_layer(backup waybill_repair EXPAT::EXPAT OpenSSL::Crypto)
target_include_directories(waybill_backup SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
