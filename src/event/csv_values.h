// The values of CSV cells that spreadsheets spell in their own ways.
#pragma once

#include <string_view>

#include "common/status.h"

namespace waybill {

// What a comma in a number means.
enum class CommaRule : uint8_t {
  kUnlessAmbiguous,  // A decimal separator, and an error where it could group thousands.
  kNeverGroups,      // A decimal separator, because the value is below 1,000.
  kDeclaredDecimal,  // The only decimal separator.
};

// Accepts a sign, digits, one decimal separator and an exponent.
Status ParseCsvNumber(std::string_view text, CommaRule comma_rule, double& number);

// Refuses an id such as 4.20021E+33, whose digits a spreadsheet has dropped.
Status CheckCsvShipmentId(std::string_view text);

}  // namespace waybill
