#include "index/index_run.h"

#include <algorithm>

#include "common/hash.h"
#include "part/scratch.h"

namespace waybill {
namespace {

// A page of the shipment directory repeats an address for each overlapping part, so a smaller one
// would hold little else at a retention of 400 days.
constexpr size_t kTargetPageSize = 32 * kKiB;
constexpr size_t kSequentialReadSize = 512 * kKiB;

}  // namespace

class IndexRun::Source final : public PostingSource {
 public:
  Source(const IndexRun& run, std::unique_ptr<File> file) : run_(run), file_(std::move(file)) {}

  Status ReadPostings(std::vector<Posting>& postings, uint64_t& cost) override {
    postings.clear();
    if (next_page_index_ == run_.pages_.size()) return OkStatus();
    const PageReference page = run_.GetPage(next_page_index_++);
    cost += page.size;
    return run_.AnnotateError(DecodePage(page, postings));
  }

 private:
  Status DecodePage(const PageReference& page, std::vector<Posting>& postings) {
    if (page.GetEndOffset() > window_offset_ + window_.size()) {
      window_offset_ = page.offset;
      window_.resize(std::clamp<uint64_t>(kSequentialReadSize, page.size,
                                          run_.pages_.back().end_offset - page.offset));
      RETURN_IF_ERROR(file_->ReadAt(page.offset, window_, ReadMode::kBlocking));
    }
    const auto bytes = std::string_view(window_).substr(page.offset - window_offset_, page.size);
    RETURN_IF_ERROR(VerifyPage(page, bytes));
    return DecodeIndexPage(bytes, run_.value_size_, postings);
  }

  const IndexRun& run_;
  std::unique_ptr<File> file_;
  size_t next_page_index_ = 0;
  uint64_t window_offset_ = 0;
  std::string window_;
};

StatusOr<std::shared_ptr<const IndexRun>> IndexRun::Open(FileSystem& file_system, std::string path,
                                                         size_t value_size, IndexRunInfo info,
                                                         uint64_t max_resident_bytes) {
  auto run = std::make_shared<IndexRun>();
  run->file_system_ = &file_system;
  run->path_ = std::move(path);
  run->value_size_ = value_size;
  run->info_ = info;
  ASSIGN_OR_RETURN(run->file_, file_system.OpenFile(run->path_, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t byte_count, run->file_->GetSize());
  if (byte_count != info.byte_count || info.page_count > byte_count / sizeof(IndexPageEntry)) {
    return MakeCorruptionError("{} has {} bytes, expected {} with {} pages", run->path_, byte_count,
                               info.byte_count, info.page_count);
  }
  run->file_->DisableReadAhead();
  run->pages_.resize(info.page_count);
  const std::span bytes(reinterpret_cast<char*>(run->pages_.data()),
                        info.page_count * sizeof(IndexPageEntry));
  const PageReference list{byte_count - bytes.size(), bytes.size(), info.checksum};
  RETURN_IF_ERROR(run->file_->ReadAt(list.offset, bytes, ReadMode::kBlocking));
  RETURN_IF_ERROR(run->AnnotateError(VerifyPage(list, {bytes.data(), bytes.size()})));
  if (byte_count <= max_resident_bytes) {
    run->resident_bytes_.resize(byte_count);
    RETURN_IF_ERROR(run->file_->ReadAt(0, run->resident_bytes_, ReadMode::kBlocking));
  }
  return run;
}

PageReference IndexRun::GetPage(size_t page_index) const {
  const uint64_t offset = page_index == 0 ? 0 : pages_[page_index - 1].end_offset;
  return {offset, pages_[page_index].end_offset - offset, pages_[page_index].checksum};
}

std::optional<PageReference> IndexRun::FindPage(uint64_t key) const {
  const auto next = std::ranges::upper_bound(pages_, key, {}, &IndexPageEntry::first_key);
  if (next == pages_.begin()) return std::nullopt;
  return GetPage(next - pages_.begin() - 1);
}

Status IndexRun::FindValues(uint64_t key, ReadMode mode, std::vector<IndexValue>& values) const {
  const std::optional<PageReference> page = FindPage(key);
  if (!page) return OkStatus();
  const ScratchLease<ScratchBuffer> buffer;
  std::string_view bytes;
  Status status;
  if (resident_bytes_.empty()) {
    const std::span output(buffer->Reserve(page->size), page->size);
    bytes = {output.data(), output.size()};
    status = file_->ReadAt(page->offset, output, mode);
  } else {
    bytes = std::string_view(resident_bytes_).substr(page->offset, page->size);
  }
  if (status.ok()) status = VerifyPage(*page, bytes);
  if (status.ok()) status = FindPageValues(bytes, value_size_, key, values);
  return AnnotateError(std::move(status));
}

void IndexRun::PrefetchKey(uint64_t key) const {
  if (!resident_bytes_.empty()) return;
  if (const auto page = FindPage(key)) file_->Prefetch(page->offset, page->size);
}

StatusOr<std::unique_ptr<PostingSource>> IndexRun::CreateSource() const {
  auto file = file_system_->OpenFile(path_, OpenMode::kReadDirect);
  if (absl::IsNotFound(file.status())) file = MakeCorruptionError("file is missing");
  if (!file.ok()) return AnnotateError(file.status());
  return std::make_unique<Source>(*this, *std::move(file));
}

Status IndexRun::AnnotateError(Status status) const {
  if (status.ok() || IsWouldBlock(status)) return status;
  if (IsDamage(status)) is_damaged_ = true;
  return AddContext(status, "index run " + path_);
}

Status IndexRunWriter::AddKey(uint64_t key, std::span<const IndexValue> values) {
  encoder_.AddKey(key, values);
  return encoder_.EstimateSize() < kTargetPageSize ? OkStatus() : WritePage();
}

Status IndexRunWriter::WritePage() {
  const uint64_t first_key = encoder_.GetFirstKey();
  page_.clear();
  encoder_.FinishPage(page_);
  RETURN_IF_ERROR(file_->WriteAt(byte_count_, page_));
  byte_count_ += page_.size();
  pages_.push_back({first_key, byte_count_, ComputeChecksum(page_)});
  return OkStatus();
}

StatusOr<IndexRunInfo> IndexRunWriter::FinishRun() {
  if (!encoder_.IsEmpty()) RETURN_IF_ERROR(WritePage());
  const std::string_view list = GetArrayBytes(pages_);
  if (!list.empty()) RETURN_IF_ERROR(file_->WriteAt(byte_count_, list));
  RETURN_IF_ERROR(file_->SyncData());
  return IndexRunInfo{byte_count_ + list.size(), pages_.size(), ComputeChecksum(list)};
}

}  // namespace waybill
