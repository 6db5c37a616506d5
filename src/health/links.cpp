#include "health/links.h"

#include <algorithm>

namespace waybill {

void LinkTable::AddReport(NodeId node_id, const proto::HealthReport& report) {
  reports_[node_id] = &report;
  for (const proto::LinkReport& link : report.links()) {
    InboundLinks& inbound = inbound_links_[{link.process_id(), link.incarnation()}];
    if (link.error().empty()) {
      inbound.is_reached |= link.process_id() != node_id;
    } else {
      inbound.error = link.error();
      ++inbound.error_count;
    }
  }
}

LinkState LinkTable::GetState(NodeId caller_id, const proto::Process& callee) const {
  const auto report = reports_.find(caller_id);
  if (report == reports_.end()) return LinkState::kUp;
  for (const proto::LinkReport& link : report->second->links()) {
    if (link.process_id() == callee.id() && link.incarnation() == callee.incarnation()) {
      return link.error().empty() ? LinkState::kUp : LinkState::kDown;
    }
  }
  return LinkState::kUnconfirmed;
}

LinkState LinkTable::GetMutualState(const proto::Process& first,
                                    const proto::Process& second) const {
  return std::max(GetState(first.id(), second), GetState(second.id(), first));
}

std::string_view LinkTable::FindUnreachableError(const proto::Process& process) const {
  const auto inbound = inbound_links_.find({process.id(), process.incarnation()});
  return inbound == inbound_links_.end() || inbound->second.is_reached ? "" : inbound->second.error;
}

bool LinkTable::IsConfirmedUnreachable(const proto::Process& process) const {
  return !FindUnreachableError(process).empty() &&
         inbound_links_.at({process.id(), process.incarnation()}).error_count >= 2;
}

bool LinkTable::CannotCallNodes(NodeId node_id) const {
  const auto report = reports_.find(node_id);
  if (report == reports_.end()) return false;
  int error_count = 0;
  for (const proto::LinkReport& link : report->second->links()) {
    if (link.process_id() == node_id || !reports_.contains(link.process_id())) continue;
    if (link.error().empty()) return false;
    error_count += inbound_links_.at({link.process_id(), link.incarnation()}).is_reached;
  }
  return error_count >= 2;
}

}  // namespace waybill
