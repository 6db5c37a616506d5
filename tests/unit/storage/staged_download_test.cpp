#include "storage/staged_download.h"

#include "part/part_builder.h"
#include "storage/layout.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr size_t kChunkSize = 100 * kKiB + 1;
constexpr size_t kMaxSectionSize = 128 * kKiB;

// Large enough for a download to sync before its end.
PartPointer MakeLargePart() {
  std::string rows;
  const std::string description(100, 'x');
  RowFields fields{.shipment_id = "A", .presence_mask = GetStringFieldBit(0)};
  fields.strings[0] = description;
  for (; fields.time_us < 50'000; ++fields.time_us) AppendRow(fields, rows);
  PartBuilder builder({kTestClusterId, MakeTestPartId(1), {}, kTestFormats.part},
                      {.target_block_rows = 4});
  for (const RowView row : SplitRows(rows)) builder.AddRow(row);
  builder.FinishPart();
  return Part::OpenFromMemory(std::move(builder.GetOutput())).value();
}

class StagedDownloadTest : public testing::Test, public StoreFixture {
 protected:
  StagedDownloadTest() { OpenStore(); }

  Status OpenDownload(bool is_resumable = true) {
    download.emplace(store->GetStagingArea(), PartDescription{kTestClusterId, part->GetInfo()},
                     is_resumable);
    return download->Open(part->ReadEncodedIndex().value());
  }

  Status AppendChunks(std::string_view prefix) {
    while (download->GetReceivedSize() < prefix.size()) {
      RETURN_IF_ERROR(
          download->AppendChunk(prefix.substr(download->GetReceivedSize(), kChunkSize)));
    }
    return OkStatus();
  }

  Status CompleteDownload() {
    RETURN_IF_ERROR(AppendChunks(bytes));
    return download->Finish();
  }

  void ExpectDurablePart() {
    ASSERT_OK(world.RunTask(store->PublishParts({part->GetInfo()})));
    RestartAfterPowerLoss();
    EXPECT_TRUE(HasIntactPart(part));
    EXPECT_THAT(ListFiles("staging"), IsEmpty());
  }

  std::string GetPartialPath() const {
    return store->GetStagingArea().GetPath(part->GetInfo().id).append(kPartialSuffix);
  }

  const PartPointer part = MakeLargePart();
  const std::string_view bytes = part->GetMemoryBytes();
  std::optional<StagedDownload> download;
};

TEST_F(StagedDownloadTest, WritesABufferedFileThatARestartDiscards) {
  ASSERT_OK(OpenDownload(/*is_resumable=*/false));
  ASSERT_OK(AppendChunks(bytes.substr(0, kMiB)));
  OpenStore();
  EXPECT_THAT(ListFiles("staging"), IsEmpty());
  ASSERT_OK(OpenDownload(/*is_resumable=*/false));
  ASSERT_OK(CompleteDownload());
  ExpectDurablePart();
}

TEST_F(StagedDownloadTest, ResumesAtTheLastSectionAfterARestart) {
  ASSERT_OK(OpenDownload());
  ASSERT_OK(AppendChunks(bytes.substr(0, kMiB)));
  OpenStore();
  EXPECT_THAT(store->TakeRecoveredPartialFiles(), ElementsAre(Key(part->GetInfo().id)));
  ASSERT_OK(OpenDownload());
  EXPECT_GE(download->GetReceivedSize(), kMiB - 2 * kMaxSectionSize);
  ASSERT_OK(CompleteDownload());
  ExpectDurablePart();
}

TEST_F(StagedDownloadTest, KeepsTheSyncedPrefixAfterAPowerLoss) {
  for (int iteration = 0; iteration < 10; ++iteration) {
    ASSERT_OK(OpenDownload());
    ASSERT_OK(disk.SyncDirectory(JoinPath(kTestDirectory, kStagingDirectoryName)));
    ASSERT_OK(AppendChunks(bytes.substr(0, 5 * kMiB)));
    RestartAfterPowerLoss();
    ASSERT_OK(OpenDownload());
    EXPECT_GE(download->GetReceivedSize(), 4 * kMiB - kMaxSectionSize);
    ASSERT_OK(CompleteDownload());
    ExpectDurablePart();
    store->DeletePart(part->GetInfo().id);
    ASSERT_TRUE(world.RunUntil([&] { return ListFiles("parts").empty(); }));
  }
}

TEST_F(StagedDownloadTest, ResumesBeforeACorruptByteOfThePartialFile) {
  ASSERT_OK(OpenDownload());
  ASSERT_OK(AppendChunks(bytes.substr(0, 3 * kMiB)));
  disk.CorruptByte(GetPartialPath(), 2 * kMiB);
  ASSERT_OK(OpenDownload());
  EXPECT_LE(download->GetReceivedSize(), 2 * kMiB);
  EXPECT_GE(download->GetReceivedSize(), 2 * kMiB - kMaxSectionSize);
  ASSERT_OK(CompleteDownload());
  ExpectDurablePart();
}

TEST_F(StagedDownloadTest, FailsIfItsFileIsRemovedBeforeTheLastWrite) {
  ASSERT_OK(OpenDownload());
  ASSERT_OK(AppendChunks(bytes.substr(0, kMiB)));
  disk.EraseFile(GetPartialPath());
  EXPECT_TRUE(absl::IsNotFound(CompleteDownload()));
  EXPECT_THAT(ListFiles("staging"), IsEmpty());
}

TEST_F(StagedDownloadTest, DiscardsAPartialFileThatIsLargerThanThePart) {
  disk.OverwriteFile(GetPartialPath(), std::string(bytes) + "x");
  EXPECT_TRUE(absl::IsUnavailable(OpenDownload()));
  EXPECT_THAT(ListFiles("staging"), IsEmpty());
}

TEST_F(StagedDownloadTest, WritesNoCorruptByteAndContinuesFromAnotherSource) {
  std::string corrupt_bytes(bytes);
  corrupt_bytes[kMiB] ^= 1;
  ASSERT_OK(OpenDownload());
  EXPECT_TRUE(absl::IsDataLoss(AppendChunks(corrupt_bytes)));
  std::string written = ReadFile(GetPartialPath());
  written.erase(written.find_last_not_of('\0') + 1);  // The padding of the last disk block.
  EXPECT_TRUE(bytes.starts_with(written));
  download->DiscardUnverifiedBytes();
  EXPECT_GE(download->GetReceivedSize(), kMiB - kMaxSectionSize);
  ASSERT_OK(CompleteDownload());
  ExpectDurablePart();
}

TEST_F(StagedDownloadTest, RemovesTheFileAfterAnyFailedWriteOrSync) {
  uint64_t skipped_count = 0;
  for (;; ++skipped_count) {
    disk.FailMutation(skipped_count, absl::InternalError("injected error"));
    Status status = OpenDownload();
    if (status.ok()) status = CompleteDownload();
    if (status.ok()) break;
    ASSERT_TRUE(absl::IsInternal(status)) << status;
    EXPECT_FALSE(download->IsOpen());
    EXPECT_THAT(ListFiles("staging"), IsEmpty());
  }
  EXPECT_GT(skipped_count, bytes.size() / kChunkSize);
}

}  // namespace
}  // namespace waybill
