// Round trips between two event loops over loopback, and between an event loop and a worker.
#include <benchmark/benchmark.h>

#include <future>
#include <thread>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/event_loop.h"
#include "support/reserved_port.h"

namespace waybill {
namespace {

Task<StatusOr<proto::WriteResponse>> CountRowBytes(proto::WriteRequest request) {
  proto::WriteResponse response;
  response.set_inserted_count(request.rows().size());
  co_return response;
}

void ServeCalls(const std::string& address, std::promise<EventLoop*>& started) {
  EventLoop loop;
  RpcServer server(loop.GetRuntime());
  server.AddMethod(kWriteMethod, CountRowBytes);
  WAYBILL_CHECK(server.Listen(address).ok());
  started.set_value(&loop);
  loop.Run();
}

Task<> SendCalls(benchmark::State& state, RpcClient& client, std::string address) {
  proto::WriteRequest request;
  request.mutable_rows()->resize(state.range(0));
  std::vector<Task<StatusOr<proto::WriteResponse>>> calls;
  while (state.KeepRunningBatch(state.range(1))) {
    for (int64_t index = 0; index < state.range(1); ++index) {
      calls.push_back(client.Call(kWriteMethod, {address}, request, 10s));
    }
    for (auto& call : calls) {
      const StatusOr<proto::WriteResponse> response = co_await call;
      WAYBILL_CHECK(response.ok() && response->inserted_count() == request.rows().size());
    }
    calls.clear();
  }
}

void MeasureCall(benchmark::State& state) {
  const ReservedPort port;
  std::promise<EventLoop*> started;
  std::thread server_thread([&] { ServeCalls(port.GetAddress(), started); });
  EventLoop* const server_loop = started.get_future().get();
  EventLoop loop;
  RpcClient client(loop.GetRuntime(), {.probe_timeout = 10s});
  loop.RunTask(SendCalls(state, client, port.GetAddress()));
  server_loop->RequestStop();
  server_thread.join();
}
BENCHMARK(MeasureCall)
    ->ArgNames({"request_bytes", "concurrent_calls"})
    ->Args({2048, 1})
    ->Args({2048, 32})
    ->Args({kMiB, 1})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

Task<> SubmitJobs(benchmark::State& state, WorkerPool& workers) {
  while (state.KeepRunning()) co_await RunOnWorker(workers, Lane::kSync, [] { return 0; });
}

void MeasureWorkerJob(benchmark::State& state) {
  EventLoop loop;
  loop.RunTask(SubmitJobs(state, loop.GetRuntime().workers));
}
BENCHMARK(MeasureWorkerJob)->MeasureProcessCPUTime()->UseRealTime();

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
