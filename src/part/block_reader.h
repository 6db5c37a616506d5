// Opens the blocks of a part with the decoder of its format.
#pragma once

#include <memory>

#include "part/format1/block_codec.h"
#include "part/format2/block_decoder.h"
#include "part/page_source.h"

namespace waybill {

// Everything that reading one block needs, for a ScratchLease.
struct BlockScratch {
  ScratchBuffer read_buffer;
  Format1Decoder format1_decoder;
  Format2Decoder format2_decoder;
  DecodedRows decoded;

  BlockDecoder& GetDecoder(uint16_t format_version) {
    if (format_version == 1) return format1_decoder;
    return format2_decoder;
  }
  size_t GetCapacity() const {
    return read_buffer.GetCapacity() + format1_decoder.GetCapacity() +
           format2_decoder.GetCapacity() + decoded.bytes.GetCapacity();
  }
};

// Holds the part's dictionary from the first block that uses it, so it must outlive the use of the
// decoders that it returns. Those belong to scratch.
class BlockReader {
 public:
  explicit BlockReader(const PageSource& source, ReadMode mode = ReadMode::kBlocking)
      : source_(source), mode_(mode) {}

  StatusOr<BlockDecoder*> ReadBlock(const IndexEntry& block, BlockScratch& scratch);
  // bytes are the block's, and have been verified.
  StatusOr<BlockDecoder*> OpenBlock(const IndexEntry& block, std::string_view bytes,
                                    BlockScratch& scratch);
  // Returns null if the block that begins with prefix uses no dictionary.
  StatusOr<const PartDictionary*> LoadDictionary(std::string_view prefix);

 private:
  const PageSource& source_;
  ReadMode mode_;
  std::shared_ptr<const PartDictionary> dictionary_;
};

}  // namespace waybill
