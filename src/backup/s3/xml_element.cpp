#include "backup/s3/xml_element.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <expat.h>

#include <algorithm>
#include <memory>

namespace waybill {
namespace {

constexpr size_t kMaxDepth = 16;
// A page of 1,000 keys has about 12,000.
constexpr size_t kMaxElementCount = 200'000;

struct TreeBuilder {
  static TreeBuilder& FromPointer(void* pointer) { return *static_cast<TreeBuilder*>(pointer); }

  void StopParser(const char* cause) {
    error = cause;
    XML_StopParser(parser, XML_FALSE);
  }

  void StartElement(const char* name) {
    open_elements.push_back({.name = name});
    if (open_elements.size() > kMaxDepth) StopParser("too many levels");
    if (++element_count > kMaxElementCount) StopParser("too many elements");
  }

  void EndElement() {
    XmlElement element = std::move(open_elements.back());
    open_elements.pop_back();
    open_elements.back().children.push_back(std::move(element));
  }

  XML_Parser parser;
  std::vector<XmlElement> open_elements{1};  // The first is the parent of the root.
  size_t element_count = 0;
  const char* error = nullptr;
};

}  // namespace

std::string_view XmlElement::GetChildText(std::string_view child_name) const {
  const auto child = std::ranges::find(children, child_name, &XmlElement::name);
  return child == children.end() ? std::string_view() : child->text;
}

StatusOr<XmlElement> ParseXml(std::string_view document) {
  // A server may send whitespace while it completes an upload.
  while (!document.empty() && absl::ascii_isspace(document.front())) document.remove_prefix(1);
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  if (parser == nullptr) return absl::ResourceExhaustedError("cannot allocate an XML parser");
  TreeBuilder builder{parser.get()};
  XML_SetUserData(parser.get(), &builder);
  XML_SetElementHandler(
      parser.get(),
      [](void* data, const char* name, const char**) {
        TreeBuilder::FromPointer(data).StartElement(name);
      },
      [](void* data, const char*) { TreeBuilder::FromPointer(data).EndElement(); });
  XML_SetCharacterDataHandler(parser.get(), [](void* data, const char* text, int size) {
    TreeBuilder::FromPointer(data).open_elements.back().text.append(text, size);
  });
  XML_SetStartDoctypeDeclHandler(
      parser.get(), [](void* data, const char*, const char*, const char*, int) {
        TreeBuilder::FromPointer(data).StopParser("a document type declaration");
      });
  if (XML_Parse(parser.get(), document.data(), int(document.size()), XML_TRUE) == XML_STATUS_OK) {
    return std::move(builder.open_elements.front().children.front());
  }
  return MakeError(
      StatusCode::kInvalidArgument, "invalid XML at offset {}: {}",
      XML_GetCurrentByteIndex(parser.get()),
      builder.error != nullptr ? builder.error : XML_ErrorString(XML_GetErrorCode(parser.get())));
}

std::string EscapeXmlText(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()},
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

}  // namespace waybill
