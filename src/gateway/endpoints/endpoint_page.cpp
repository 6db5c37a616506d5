// Serves the files of ui/, which the build embeds.
#include <algorithm>

#include "event/json_text.h"
#include "gateway/endpoints.h"

namespace waybill {
namespace {

using namespace std::string_view_literals;

struct PageFile {
  std::string_view name;
  std::string_view content;
};

constexpr PageFile kFiles[] = {
#include "operator_page_files.inc"
};

// The Trusted Types directives make the browser refuse every API that parses a string as markup.
constexpr std::string_view kHeaders =
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
    "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "X-Frame-Options: DENY\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "Cache-Control: no-cache\r\n";

std::string_view GetMediaType(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : "text/html; charset=utf-8";
}

}  // namespace

EndpointResult ServeOperatorPage(EndpointCall& call) {
  const std::string_view name = call.path_argument.empty() ? "index.html" : call.path_argument;
  const auto* const file = std::ranges::find(kFiles, name, &PageFile::name);
  if (file == std::end(kFiles)) {
    co_return MakeError(StatusCode::kNotFound, "the operator page has no file {}; open /ui",
                        QuoteText(name));
  }
  co_return ServerResponse{.content_type = GetMediaType(name),
                           .extra_headers = std::string(kHeaders),
                           .body = std::string(file->content)};
}

}  // namespace waybill
