#pragma once

#include "part/block.h"
#include "part/format2/column_reader.h"

namespace waybill {

class Format2Decoder final : public BlockDecoder {
 public:
  Status OpenBlock(std::string_view block, const RowBounds& bounds,
                   const PartDictionary* dictionary) override;
  size_t GetRunCount() const override { return shipments_->GetRunCount(); }
  StatusOr<ShipmentRun> ReadRun(size_t run_index) override;
  StatusOr<std::span<const int64_t>> ReadTimes(size_t begin, size_t end) override {
    return columns_.ReadTimes({begin, end});
  }
  Status DecodeRows(size_t begin, size_t end, DecodedRows& output) override;
  StatusOr<Compression> ReadCompression() override { return columns_.ReadCompression(); }

  size_t GetCapacity() const { return columns_.GetCapacity(); }

 private:
  ColumnReader columns_;
  const RunReader* shipments_ = nullptr;
};

}  // namespace waybill
