// RPC frames, HTTP requests, cursors and tokens.
#include <absl/strings/ascii.h>

#include "event/input/batch_parser.h"
#include "fuzz/fuzz_target.h"
#include "gateway/cursor.h"
#include "gateway/gateway.h"
#include "http/http_request_parser.h"
#include "replica/write/row_batch.h"
#include "rpc/rpc_server.h"
#include "unit/gateway/raw_http_client.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr std::string_view kSampleShipmentId = "S0";

// Returns the frames that the decoder delivers from pieces of piece_size bytes, and its result.
std::pair<std::string, Status> DecodeStream(std::string_view stream, size_t piece_size) {
  FrameDecoder decoder;
  std::string frames;
  const auto append_frame = [&](const FrameHeader& header, std::string_view payload) {
    frames.append(GetValueBytes(SealFrameHeader(header, payload))).append(payload);
    return OkStatus();
  };
  Status status;
  for (size_t offset = 0; status.ok() && offset < stream.size(); offset += piece_size) {
    status = decoder.DecodeFrames(stream.substr(offset, piece_size), append_frame);
  }
  return {frames, status};
}

// Each chunk of input is one frame. mode selects the repair: none, the checksums, or also the size.
std::string AssembleFrames(std::string_view input, uint8_t mode) {
  std::string stream;
  for (std::string& frame : SplitChunks(input)) {
    if (mode % 4 != 0 && frame.size() >= sizeof(FrameHeader)) {
      const auto header = LoadValue<FrameHeader>(frame.data());
      FrameHeader sealed = SealFrameHeader(header, std::string_view(frame).substr(sizeof header));
      if (mode % 4 == 1) sealed.payload_size = header.payload_size;
      sealed.header_checksum = uint32_t(
          ComputeChecksum(GetValueBytes(sealed).substr(0, offsetof(FrameHeader, header_checksum))));
      StoreValue(frame.data(), sealed);
    }
    stream += frame;
  }
  return stream;
}

bool FuzzRpcFrames(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  const std::string stream = AssembleFrames(input, mode);
  const auto [frames, status] = DecodeStream(stream, stream.size());
  WAYBILL_CHECK(stream.starts_with(frames));
  WAYBILL_CHECK(DecodeStream(stream, 1 + mode / 4) == std::pair(frames, status));
  return frames == stream;
}

Task<StatusOr<proto::WriteResponse>> HandleWrite(size_t* call_count, proto::WriteRequest request) {
  ++*call_count;
  CO_RETURN_IF_ERROR(ParseRows(request.rows()).status());
  co_return proto::WriteResponse();
}

// A server's handling of the header's kind, version, identities and method.
bool FuzzRpcServer(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  World world;
  size_t call_count = 0;
  RpcServer server(world.AddProcess("server").GetRuntime());
  server.SetIdentity(kFuzzClusterId, 1);
  server.AddMethod(kWriteMethod, std::bind_front(HandleWrite, &call_count));
  WAYBILL_CHECK(server.Listen("server:1").ok());
  RawHttpClient client(world, world.AddProcess("client"), "server:1");
  client.SendBytes(AssembleFrames(input, mode));
  world.RunFor(1s);
  return call_count > 0;
}

std::vector<std::string> MakeRpcFrameSeeds() {
  std::vector<std::string> frames;
  for (const uint64_t event_count : {1, 0, 2}) {
    proto::WriteRequest request;
    request.set_rows(MakeSampleRows(event_count));
    const std::string payload = request.SerializeAsString();
    const FrameHeader header{.message_version = 1,
                             .kind = FrameKind::kRequest,
                             .method_id = kWriteMethod.id,
                             .call_id = event_count + 1};
    AppendValue(frames.emplace_back(), SealFrameHeader(header, payload));
    frames.back() += payload;
  }
  return {'\0' + JoinChunks(frames), '\x21' + JoinChunks(frames), '\xfe' + JoinChunks(frames)};
}

// Returns the fields and the size of the first request, or nothing if it is refused or incomplete.
std::optional<std::string> ParseHttpRequest(std::string_view bytes, size_t piece_size) {
  const HttpServerOptions options{.max_body_size = 4 * kKiB};
  const Budget budget(options.max_body_size);
  ServerRequest request;
  HttpRequestParser parser(options, budget, request);
  size_t consumed_size = 0;
  for (size_t end = 0; end < bytes.size() && !parser.IsFinished();) {
    end = std::min(end + piece_size, bytes.size());
    // A copy of the exact size lets AddressSanitizer see a read past the received bytes.
    const std::vector<char> pending(bytes.begin() + consumed_size, bytes.begin() + end);
    consumed_size += parser.ParseBytes({pending.data(), pending.size()});
    WAYBILL_CHECK(consumed_size <= end && request.body.size() <= options.max_body_size);
  }
  if (!parser.IsFinished() || parser.GetRefusal()) return std::nullopt;
  return JoinChunks({request.method, request.target, request.content_type, request.content_encoding,
                     request.token, request.body, std::to_string(consumed_size)});
}

// How TCP splits a request must not change its meaning, or where the next one starts.
bool FuzzHttpParser(std::string_view input) {
  const size_t piece_size = 1 + ConsumeModeByte(input);
  const auto request = ParseHttpRequest(input, input.size());
  WAYBILL_CHECK(ParseHttpRequest(input, piece_size) == request);
  return request.has_value();
}

std::vector<std::string> MakeCursorSeeds() {
  const std::string row = MakeSampleRows(1);
  return {
      FormatToken(kFuzzClusterId, kFirstLogIndex),
      FormatTimelineCursor(RowView(row.data()), 7, false),
      ComputeExportCursor(MakeSampleLines(1)).value(),
      ComputeExportCursor(MakeSampleLines(1), kTimelineOrderFormat).value() + FormatTieCount(2)};
}

std::vector<std::string> MakeHttpSeeds() {
  constexpr std::string_view kJsonHeader = "Content-Type: application/json\r\n";
  const std::vector<std::string> cursors = MakeCursorSeeds();
  const std::string line = MakeSampleLines(1);
  std::vector<std::string> seeds = {
      FormatGetRequest("/v1/shipments/S%30/events?limit=5&order=asc&cursor=" + cursors[1] +
                           FormatCursorToken(kFuzzClusterId, kFirstLogIndex),
                       "Waybill-Token: " + cursors[0] + "\r\n"),
      FormatGetRequest("/v1/export?from=2026-03-05T00:00:00&timezone=Europe/Berlin&"
                       "to=1772716680000&consistency=strong&cursor=" +
                       cursors[2]),
      FormatGetRequest("/v1/parts?shard=1&node=node-1") + "HEAD /readyz HTTP/1.0\r\n\r\n",
      FormatGetRequest("/v1/quarantine?node=node-1"),
      FormatPostRequest("/v1/quarantine/restore?node=node-1",
                        R"({"id":"entry","allow_foreign":true,"job":"00000000000000a1"})",
                        kJsonHeader),
      FormatPostRequest("/v1/quarantine/purge?node=node-1&all=true", "{}", kJsonHeader),
      FormatPostRequest("/v1/verify?shard=1", "{}", kJsonHeader),
      FormatGetRequest("/v1/cluster", "Connection: close\r\n"),
      FormatPostRequest("/v1/events?on_invalid=report", line + "{\n",
                        "Content-Type: application/x-ndjson\r\nExpect: 100-continue\r\n"),
      FormatPostRequest("/v1/shipments/latest", R"({"shipment_ids":["S0",17],"to":1772716680000})",
                        kJsonHeader),
      FormatPostRequest("/v1/query?token=" + cursors[0],
                        R"({"aggregates":["count"],"from":"2026-03-05T00:00:00Z"})", kJsonHeader),
      fmt::format("POST /v1/events HTTP/1.1\r\n{}Content-Encoding: identity\r\n"
                  "Transfer-Encoding: chunked\r\n\r\n{:x};a=b\r\n{}\r\n0\r\nA: b\r\n\r\n",
                  kJsonHeader, line.size(), line)};
  for (std::string& seed : seeds) seed.insert(0, "\6");
  return seeds;
}

// A whole gateway on a simulated network, whose replicas and coordinators refuse connections.
// Every request passes the session, the routes and the parameter and body parsers.
bool FuzzGateway(std::string_view input) {
  static const SharedTopology kTopology = TestCluster(1, 3).GetState().GetTopology();
  ConsumeModeByte(input);  // So that this target can share inputs with FuzzHttpParser.
  World world;
  Runtime& runtime = world.AddProcess("gateway").GetRuntime();
  RpcClient rpc(runtime);
  rpc.SetCluster(kFuzzClusterId, kMinServedClusterVersion);
  CoordinatorClient coordinators(runtime, rpc, {"coordinator:1"});
  Signal topology_changed;
  TopologyWatcher watcher(runtime.clock, kTopology, topology_changed, [] {});
  Router router(runtime, rpc, coordinators, watcher);
  Gateway gateway(runtime, router, kTopology, [] { return true; });
  WAYBILL_CHECK(gateway.Listen("gateway:80").ok());

  RawHttpClient client(world, world.AddProcess("client"), "gateway:80");
  client.SendBytes(input);
  const std::optional<ParsedResponse> response = client.ReadResponse(/*is_head=*/true);
  const unsigned status_code = response ? response->result_int() : 0;
  WAYBILL_CHECK(status_code != 500);
  world.RunFor(1s);
  return status_code == 100 || status_code == 200 || status_code == 503;
}

bool FuzzCursor(std::string_view input) {
  const std::string lower_case_input = absl::AsciiStrToLower(std::string(input));
  const auto token = ParseToken(input, kFuzzClusterId);
  WAYBILL_CHECK(!token.ok() || FormatToken(kFuzzClusterId, token->index(), token->history_id()) ==
                                   lower_case_input);

  const auto ascending_key = ParseTimelineCursor(input, kSampleShipmentId, false);
  const auto descending_key = ParseTimelineCursor(input, kSampleShipmentId, true);
  WAYBILL_CHECK(!ascending_key.ok() || !descending_key.ok());

  const auto position = ParseExportCursor(input);
  if (position.ok()) {
    const std::string row = position->MakePrecedingRow();
    const RowView view = ParseRows(row).value().front();
    WAYBILL_CHECK(position->time_us == INT64_MIN || !position->Precedes(view));
  }
  return token.ok() || ascending_key.ok() || position.ok();
}

// The counts of a request's segments add up to those of its rows.
bool FuzzWriteSegments(std::string_view input) {
  proto::WriteRequest request;
  if (!ParseMessage(input, request).ok()) return false;
  std::vector<RowBatch::Segment> segments;
  for (const proto::WriteSegment& segment : request.segments()) {
    segments.push_back({segment.write_id(), segment.byte_count()});
  }
  const auto batch = RowBatch::Parse(request.rows(), {}, {}, std::move(segments));
  if (!batch.ok()) return false;
  std::vector<size_t> first_row_counts((*batch)->GetSegments().size());
  for (const RowView row : (*batch)->GetRows()) {
    ++first_row_counts.at((*batch)->FindSegmentIndex(row));
  }
  size_t row_count = 0;
  for (size_t index = 0; index < first_row_counts.size(); ++index) {
    const RowBatch::Segment& segment = (*batch)->GetSegments()[index];
    WAYBILL_CHECK(first_row_counts[index] <= segment.distinct_row_count);
    WAYBILL_CHECK(segment.distinct_row_count <= segment.input_row_count);
    row_count += segment.input_row_count;
  }
  WAYBILL_CHECK(row_count == SplitRows(request.rows()).size());
  return true;
}

std::vector<std::string> MakeWriteSegmentSeeds() {
  proto::WriteRequest request;
  for (const size_t event_count : {2, 3, 1}) {
    const std::string rows = MakeSampleRows(event_count);
    request.mutable_rows()->append(rows);
    request.add_segments()->set_byte_count(rows.size());
  }
  return {request.SerializeAsString()};
}

}  // namespace

std::vector<FuzzTarget> ListNetworkTargets() {
  return {{"rpc_frames", FuzzRpcFrames, MakeRpcFrameSeeds},
          {"rpc_server", FuzzRpcServer, MakeRpcFrameSeeds},
          {"write_segments", FuzzWriteSegments, MakeWriteSegmentSeeds},
          {"http_parser", FuzzHttpParser, MakeHttpSeeds},
          {"gateway", FuzzGateway, MakeHttpSeeds},
          {"cursor", FuzzCursor, MakeCursorSeeds}};
}

}  // namespace waybill
