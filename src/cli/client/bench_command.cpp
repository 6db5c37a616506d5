#include "cli/client/bench_command.h"

#include "process/system.h"

namespace waybill {

Status CheckBenchResult(const BenchResult& result) {
  if (!result.IsSuccessful()) {
    return MakeError(StatusCode::kInternal, "{} wrong answers and {} failed requests",
                     result.wrong_answers.GetTotal(),
                     result.writes.failure_count + result.lookups.failure_count);
  }
  return result.was_interrupted ? MakeError(StatusCode::kAborted, "interrupted") : OkStatus();
}

Status RunBenchCommand(const BenchCommandOptions& options, OutputFormat format) {
  BenchOptions bench = options.bench;
  ASSIGN_OR_RETURN(bench.endpoints, ResolveEndpoints(options.connection));
  ASSIGN_OR_RETURN(bench.tls, LoadClientTls(options.connection));
  ASSIGN_OR_RETURN(bench.reload_tls, MakeCaReloader(options.connection, bench.tls));
  ASSIGN_OR_RETURN(bench.api_key, ResolveApiKey(options.connection));
  bench.attempt_timeout = options.connection.attempt_timeout;
  bench.request_timeout = options.connection.total_timeout;
  bench.stop_flag = &InstallStopFlag();
  RETURN_IF_ERROR(RaiseDescriptorLimit());
  ASSIGN_OR_RETURN(const BenchResult result, RunBench(bench));
  PrintText(format == OutputFormat::kJson ? FormatBenchJson(result) + '\n'
                                          : FormatBenchSummary(result));
  return CheckBenchResult(result);
}

}  // namespace waybill
