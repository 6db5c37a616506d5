#include "part/first_row.h"

#include "part/block_reader.h"

namespace waybill {

StatusOr<std::string> ReadFirstRow(const PageSource& source, const Directory& directory,
                                   ReadMode mode) {
  ASSIGN_OR_RETURN(const auto sections, source.LoadSections(directory, mode));
  return ReadFirstRow(source, sections->front(), mode);
}

StatusOr<std::string> ReadFirstRow(const PageSource& source, const Section& section,
                                   ReadMode mode) {
  ASSIGN_OR_RETURN(const auto blocks, source.LoadBlockList(section, mode));
  return ReadFirstRow(source, blocks->front(), mode);
}

StatusOr<std::string> ReadFirstRow(const PageSource& source, const IndexEntry& block,
                                   ReadMode mode) {
  const ScratchLease<BlockScratch> scratch;
  BlockReader reader(source, mode);
  ASSIGN_OR_RETURN(BlockDecoder* const decoder, reader.ReadBlock(block, *scratch));
  RETURN_IF_ERROR(decoder->DecodeRows(0, 1, scratch->decoded));
  return std::string(scratch->decoded.rows.front().GetBytes());
}

}  // namespace waybill
