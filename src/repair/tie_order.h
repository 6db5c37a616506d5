// Ties are the rows of one shipment and time. Their order versions matter only among themselves.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "part/part.h"

namespace waybill {

// The order version of each tie, by the bytes of its row.
using TieMap = std::map<std::string, uint64_t, std::less<>>;

// Adds the ties of row that part has. Blocks.
Status AddTies(const Part& part, RowView row, TieMap& ties);

// Whether ImportOrderVersion may give version the same result as a different one, or reverse them.
bool LosesOrderInImport(uint64_t version);

// Maps each order version of another cluster's source_ties to the one to insert its rows with. The
// result keeps their order, also relative to those of them that are among this cluster's
// stored_ties. As far as that allows, it is the result of ImportOrderVersion. It never passes the
// next stored tie, so rows share a version if too few are free before that one.
std::map<uint64_t, uint64_t> ImportTies(const TieMap& source_ties, const TieMap& stored_ties);

}  // namespace waybill
