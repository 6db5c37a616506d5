#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "runtime/network.h"
#include "runtime/signal.h"

namespace waybill {

// Records the callbacks of one connection.
struct RecordedConnection : ConnectionHandler {
  RecordedConnection(std::unique_ptr<Connection> stream, Signal& changed)
      : connection(std::move(stream)), changed(changed) {
    connection->SetHandler(this);
  }
  void HandleData(std::string_view bytes) override {
    received.append(bytes);
    if (should_close_on_data) connection.reset();
    changed.NotifyAll();
  }
  void HandleClose(const Status& cause) override {
    EXPECT_FALSE(close_cause.has_value());
    close_cause = cause;
    changed.NotifyAll();
  }
  void HandleDrain() override {
    ++drain_count;
    changed.NotifyAll();
  }

  std::unique_ptr<Connection> connection;
  Signal& changed;
  bool should_close_on_data = false;
  std::string received;
  std::optional<Status> close_cause;
  int drain_count = 0;
};

}  // namespace waybill
