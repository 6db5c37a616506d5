// libcurl and its 20 further libraries would add 10 ms to the start of every process, so they are
// loaded at the first request. See journal/s3.md.
#pragma once

#include <curl/curl.h>

#include "common/status.h"

namespace waybill {

struct CurlLibrary {
  decltype(&curl_global_init) global_init;
  decltype(&curl_easy_init) easy_init;
  decltype(&curl_easy_cleanup) easy_cleanup;
  decltype(&curl_easy_reset) easy_reset;
  decltype(&curl_easy_setopt) easy_setopt;
  decltype(&curl_easy_perform) easy_perform;
  decltype(&curl_easy_getinfo) easy_getinfo;
  decltype(&curl_easy_header) easy_header;
  decltype(&curl_easy_strerror) easy_strerror;
  decltype(&curl_slist_append) slist_append;
  decltype(&curl_slist_free_all) slist_free_all;
};

// Thread-safe. Blocks.
StatusOr<const CurlLibrary*> LoadCurlLibrary();

}  // namespace waybill
