#include "backup/s3/curl_library.h"

#include <dlfcn.h>

#include <mutex>
#include <optional>

namespace waybill {
namespace {

Status MakeLoadError() {
  return MakeError(StatusCode::kUnknown, "cannot load libcurl: {}", dlerror());
}

StatusOr<CurlLibrary> OpenLibrary() {
  void* const handle = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) return MakeLoadError();
  Status status;
  const auto load_function = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    if (function == nullptr) status.Update(MakeLoadError());
  };
  CurlLibrary library{};
  load_function(library.global_init, "curl_global_init");
  load_function(library.easy_init, "curl_easy_init");
  load_function(library.easy_cleanup, "curl_easy_cleanup");
  load_function(library.easy_reset, "curl_easy_reset");
  load_function(library.easy_setopt, "curl_easy_setopt");
  load_function(library.easy_perform, "curl_easy_perform");
  load_function(library.easy_getinfo, "curl_easy_getinfo");
  load_function(library.easy_header, "curl_easy_header");
  load_function(library.easy_strerror, "curl_easy_strerror");
  load_function(library.slist_append, "curl_slist_append");
  load_function(library.slist_free_all, "curl_slist_free_all");
  RETURN_IF_ERROR(status);
  const CURLcode code = library.global_init(CURL_GLOBAL_DEFAULT);
  if (code == CURLE_OK) return library;
  return MakeError(StatusCode::kUnknown, "cannot initialize libcurl: {}",
                   library.easy_strerror(code));
}

}  // namespace

// A failure is not cached, since its cause may be a lack of descriptors.
StatusOr<const CurlLibrary*> LoadCurlLibrary() {
  static std::mutex mutex;
  static std::optional<CurlLibrary> library;
  const std::scoped_lock lock(mutex);
  if (!library) {
    ASSIGN_OR_RETURN(library, OpenLibrary());
  }
  return &*library;
}

}  // namespace waybill
