#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill {

// An element without its attributes.
struct XmlElement {
  // Of the first child with that name. Empty if there is none.
  std::string_view GetChildText(std::string_view child_name) const;

  std::string name;
  std::string text;
  std::vector<XmlElement> children;
};

// Returns the root. Refuses a document type declaration, and more elements or levels than a
// response of S3 has.
StatusOr<XmlElement> ParseXml(std::string_view document);

std::string EscapeXmlText(std::string_view text);

}  // namespace waybill
