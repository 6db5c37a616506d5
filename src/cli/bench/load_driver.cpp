#include "cli/bench/load_driver.h"

#include <cmath>

namespace waybill {
namespace {

// A default read sees every write acknowledged this long before it began.
constexpr Duration kMaxStaleness = 1s;
// A batch is generated this long before it is due, so that generating it is not timed.
constexpr Duration kBatchLeadTime = 2ms;

class LoadDriver {
 public:
  LoadDriver(Runtime& runtime, const BenchOptions& options, const Schedule& schedule,
             BenchWorkload& workload, RequestRecorder& recorder, HttpClient& client)
      : runtime_(runtime),
        options_(options),
        schedule_(schedule),
        workload_(workload),
        recorder_(recorder),
        client_(client),
        checker_(workload) {}

  Task<Status> SendRequests() {
    Clock& clock = runtime_.clock;
    const bool is_closed_loop = schedule_.requests_per_second == 0;
    const Duration lead_time = schedule_.kind == Schedule::Kind::kWrite ? kBatchLeadTime : 0ms;
    const size_t max_in_flight_count = std::max(
        1U, (schedule_.max_in_flight_count + schedule_.thread_index) / schedule_.thread_count);
    for (uint64_t number = schedule_.first_number + schedule_.thread_index;
         number < schedule_.end_number; number += schedule_.thread_count) {
      while (in_flight_count_ >= max_in_flight_count) co_await request_finished_.Wait();
      if (is_closed_loop && !first_failure_.ok()) co_return first_failure_;
      TimePoint due_time = is_closed_loop ? clock.GetTime() : GetDueTime(number);
      if (schedule_.end_time) {
        due_time = std::max(due_time, clock.GetTime());
        if (due_time >= *schedule_.end_time) break;
      }
      // This suspends even when the request is overdue, so that a backlog starves no socket.
      co_await SleepUntil(clock, due_time - lead_time);
      requests_.Spawn(RunRequest(number, due_time));
    }
    while (in_flight_count_ > 0) co_await request_finished_.Wait();
    co_return is_closed_loop ? first_failure_ : OkStatus();
  }

 private:
  TimePoint GetDueTime(uint64_t number) const {
    const double offset_ns =
        double(number - schedule_.first_number) * 1e9 / schedule_.requests_per_second;
    return schedule_.start_time + Duration(int64_t(offset_ns));
  }

  Task<> RunRequest(uint64_t number, TimePoint due_time) {
    ++in_flight_count_;
    Status status;
    if (runtime_.clock.GetTime() - due_time > options_.request_timeout) {
      status = MakeError(StatusCode::kDeadlineExceeded,
                         "not sent within {} ms, because earlier requests were still pending",
                         options_.request_timeout / 1ms);
    } else if (schedule_.kind == Schedule::Kind::kWrite) {
      status = co_await WriteBatch(number, due_time);
    } else {
      status = co_await LookUpShipment();
    }
    recorder_.RecordRequest(runtime_.clock.GetTime() - due_time, status.ok());
    if (!status.ok()) workload_.errors.RecordFailure(status);
    first_failure_.Update(status);
    --in_flight_count_;
    request_finished_.NotifyAll();
  }

  Task<Status> WriteBatch(uint64_t batch, TimePoint due_time) {
    Ledger& ledger = workload_.ledger;
    HttpRequest request{
        .method = "POST",
        .target = "/v1/events",
        .content_type = "application/x-ndjson",
        .body = workload_.generator.GenerateBatch(ledger.GetFirstEventIndex(batch),
                                                  ledger.GetFirstEventIndex(batch + 1))};
    if (due_time > runtime_.clock.GetTime()) co_await SleepUntil(runtime_.clock, due_time);
    ledger.RecordSend(batch);
    CO_ASSIGN_OR_RETURN(const std::string body, co_await client_.FetchBody(std::move(request)));
    checker_.CheckAcknowledgement(batch, body, runtime_.clock.GetTime());
    co_return OkStatus();
  }

  Task<Status> LookUpShipment() {
    const uint64_t shipment = ChooseShipment();
    const std::string shipment_id = workload_.generator.FormatShipmentId(shipment);
    HttpRequest request{.target = fmt::format("/v1/shipments/{}/events", shipment_id),
                        .first_endpoint_index = schedule_.routes.FindEndpointIndex(shipment_id)};
    TimePoint required_time = runtime_.clock.GetTime() - kMaxStaleness;
    if (runtime_.random() % 100 < options_.token_percent) {
      const Ledger::Token token = workload_.ledger.GetNewestToken();
      if (!token.text.empty()) request.target += "?token=" + EncodeUrlComponent(token.text);
      required_time = std::max(required_time, token.covered_time);
    }
    CO_ASSIGN_OR_RETURN(const std::string body, co_await client_.FetchBody(std::move(request)));
    checker_.CheckTimeline(shipment, required_time, body);
    co_return OkStatus();
  }

  // Prefers recent batches, and the first events of each, so that some shipments are hot while
  // every one can be chosen.
  uint64_t ChooseShipment() {
    const Ledger& ledger = workload_.ledger;
    const uint64_t batch_count = std::max<uint64_t>(ledger.GetSentBatchEnd(), 1);
    const uint64_t batch = batch_count - 1 - DrawSkewed(batch_count);
    return workload_.generator.GetShipment(ledger.GetFirstEventIndex(batch) +
                                           DrawSkewed(ledger.GetBatchSize()));
  }

  // Returns a value k below bound, with a probability of about 1 / (k + 1) as in Zipf's law.
  uint64_t DrawSkewed(uint64_t bound) {
    const double exponent = std::generate_canonical<double, 53>(runtime_.random);
    return std::min(uint64_t(std::pow(double(bound + 1), exponent)), bound) - 1;
  }

  Runtime& runtime_;
  const BenchOptions& options_;
  const Schedule& schedule_;
  BenchWorkload& workload_;
  RequestRecorder& recorder_;
  HttpClient& client_;
  AnswerChecker checker_;
  Status first_failure_;
  size_t in_flight_count_ = 0;
  Signal request_finished_;
  TaskScope requests_;
};

}  // namespace

Task<Status> DriveLoad(Runtime& runtime, const BenchOptions& options, Schedule schedule,
                       BenchWorkload& workload, RequestRecorder& recorder) {
  HttpClientOptions client_options{
      .endpoints = options.endpoints,
      .tls = options.tls,
      .reload_tls = options.reload_tls,
      .api_key = options.api_key,
      .attempt_timeout = options.attempt_timeout,
      .total_timeout = options.request_timeout,
      .on_retry = [&recorder](const Status&) { recorder.RecordRetry(); },
      .on_refusal = [&recorder](Duration latency) { recorder.RecordRefusal(latency); },
      .min_connection_count =
          schedule.min_connection_count / schedule.thread_count / options.endpoints.size()};
  CO_ASSIGN_OR_RETURN(const auto client, HttpClient::Create(runtime, std::move(client_options)));
  LoadDriver driver(runtime, options, schedule, workload, recorder, *client);
  co_return co_await driver.SendRequests();
}

}  // namespace waybill
