#include "http/http_server.h"

#include "http/http_session.h"

namespace waybill {
namespace {

// Past the connection limit, this many connections at a time get a 503. Others are just closed.
constexpr size_t kMaxRefusedConnectionCount = 64;

}  // namespace

HttpServer::HttpServer(Runtime& runtime, RequestHandler handler, const HttpServerOptions& options,
                       HeaderCheck check_header)
    : network_(options.network != nullptr ? *options.network : runtime.network),
      context_{.clock = runtime.clock,
               .options = options,
               .handler = std::move(handler),
               .check_header = std::move(check_header)},
      served_connections_(options.max_connection_count),
      refused_connections_(kMaxRefusedConnectionCount) {}

Status HttpServer::Listen(const std::string& address) {
  const auto accept_connection = [this](std::unique_ptr<Connection> connection) {
    sessions_.Spawn(ServeConnection(std::move(connection)));
  };
  ASSIGN_OR_RETURN(listener_, network_.Listen(address, accept_connection));
  return OkStatus();
}

Task<> HttpServer::Drain() {
  context_.drain_start_time = context_.clock.GetTime();
  context_.deadlines_changed.NotifyAll();
  co_await SleepFor(context_.clock, context_.options.drain_grace_period);
  listener_.reset();
  co_await sessions_.WaitForAll();
}

Task<> HttpServer::ServeConnection(std::unique_ptr<Connection> connection) {
  Reservation reservation;
  const std::string host = connection->GetPeerHost();
  if (handshake_priority_.IsLow(host)) connection->LowerHandshakePriority();
  HttpSession session(context_, std::move(connection));
  if (reservation.TryGrow(served_connections_, 1)) {
    co_await session.ServeRequests();
  } else if (reservation.TryGrow(refused_connections_, 1)) {
    co_await session.RefuseConnection(
        MakeErrorResponse(503, fmt::format("this node has reached its limit of {} connections",
                                           context_.options.max_connection_count)));
  }
  if (!session.HasServedClient()) accept_pacer_.RecordWastedConnection();
  if (session.HasUnusedHandshake()) handshake_priority_.RecordUnusedHandshake(host);
}

}  // namespace waybill
