// Verifies a part while its bytes arrive in file order.
//
// A page's checksum is stored after the page, so the receiver first needs the part's index: its
// section lists, followed by its footer and trailer.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "part/page_source.h"

namespace waybill {

// Blocks.
StatusOr<std::string> ReadPartIndex(const PageSource& source);

class PartStreamVerifier {
 public:
  // Fails with kDataLoss unless index is that of the expected part.
  static StatusOr<PartStreamVerifier> Create(std::string_view index,
                                             const PartDescription& expected);

  // The size of the prefix that matches the part's checksum. It always ends with a page.
  uint64_t GetVerifiedSize() const { return verified_size_; }

  // bytes begins at GetVerifiedSize(), which advances over every page whose checksum is known by
  // the end of bytes, and up to the first mismatch, which is kDataLoss.
  Status VerifyBytes(std::string_view bytes);

 private:
  struct ExpectedPage {
    PageReference page;
    bool is_block_list = false;  // Its blocks precede it, and are verified with it.
  };

  void AddSection(const SectionEntry& section);
  // bytes begins at verified_size_ and ends with the page.
  Status VerifyExpectedPage(const ExpectedPage& expected, std::string_view bytes) const;

  uint16_t format_version_ = 0;
  std::vector<ExpectedPage> pages_;
  size_t next_page_index_ = 0;
  uint64_t verified_size_ = 0;
};

}  // namespace waybill
