#include "cli/client/checksum_scan.h"

#include <sys/stat.h>
#include <unistd.h>

#include <memory>

#include "cli/client/batch_reader.h"

namespace waybill {

Status VerifyCompressedFile(const FileDescriptor& file, const std::string& name,
                            const std::atomic<bool>& stop_flag) {
  struct stat file_status{};
  if (fstat(file.Get(), &file_status) != 0 || !S_ISREG(file_status.st_mode)) return OkStatus();
  std::unique_ptr<Decompressor> decompressor;
  std::string buffer(InputDecoder::kChunkSize, '\0');
  std::string output;
  for (off_t offset = lseek(file.Get(), 0, SEEK_CUR); !stop_flag;) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(pread(file.Get(), buffer.data(), buffer.size(), offset));
    if (size < 0) return MakeSystemError("read", name);
    if (size == 0) break;
    offset += size;
    std::string_view input(buffer.data(), size);
    if (!decompressor) {
      const ContentEncoding encoding = InputDecoder::DetectEncoding(input);
      if (encoding == ContentEncoding::kIdentity) break;
      decompressor = Decompressor::Create(encoding, BatchReader::kMaxFileWindowSize);
    }
    while (!input.empty() || decompressor->HasPendingOutput()) {
      output.clear();
      const Status status = decompressor->AppendOutput(input, InputDecoder::kChunkSize, output);
      if (!status.ok()) return AddContext(status, name);
    }
  }
  return OkStatus();
}

}  // namespace waybill
