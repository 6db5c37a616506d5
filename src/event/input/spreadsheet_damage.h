// Recognizes the ids and times that a spreadsheet has rounded or decorated. Only new input is
// checked: stored rows and lookups may have any id.
#pragma once

#include <string_view>

#include "common/status.h"

namespace waybill {

// Removes control, format and white-space characters from both ends.
std::string_view TrimInvisibleCharacters(std::string_view text);

// Refuses an id such as 4.20021E+33, 12345.0, 1,234,567, ="007", '007 or #N/A, and one that
// TrimInvisibleCharacters would change.
Status CheckIdSpelling(std::string_view id);

// Refuses epoch milliseconds such as 1.77272E+12, which have lost digits.
Status CheckTimeSpelling(std::string_view text);

// Returns how many times separator occurs in text, if text has the form of 1,234,567, or else 0.
size_t CountThousandsSeparators(std::string_view text, std::string_view separator);

}  // namespace waybill
