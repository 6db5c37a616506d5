#include "part/block_reader.h"

#include "part/format2/block_header.h"

namespace waybill {

StatusOr<BlockDecoder*> BlockReader::ReadBlock(const IndexEntry& block, BlockScratch& scratch) {
  ASSIGN_OR_RETURN(const auto bytes, source_.ReadBlock(block.page, mode_, scratch.read_buffer));
  return OpenBlock(block, bytes, scratch);
}

StatusOr<BlockDecoder*> BlockReader::OpenBlock(const IndexEntry& block, std::string_view bytes,
                                               BlockScratch& scratch) {
  ASSIGN_OR_RETURN(const PartDictionary* const dictionary, LoadDictionary(bytes));
  BlockDecoder& decoder = scratch.GetDecoder(source_.GetFormatVersion());
  RETURN_IF_ERROR(decoder.OpenBlock(bytes, block.bounds, dictionary));
  return &decoder;
}

StatusOr<const PartDictionary*> BlockReader::LoadDictionary(std::string_view prefix) {
  if (source_.GetFormatVersion() == 1 || Format2BlockHeader::Parse(prefix).dictionary_id == 0)
    return nullptr;
  if (dictionary_ == nullptr) {
    ASSIGN_OR_RETURN(dictionary_, source_.LoadDictionary(mode_));
  }
  return dictionary_.get();
}

}  // namespace waybill
