#include "gateway/process/couriers.h"

#include <spdlog/spdlog.h>

#include "gateway/host/former_journal.h"
#include "gateway/process/segment_links.h"

namespace grove::gateway {
namespace {

constexpr Micros tick = 100 * millisecond;

// A host of its own for one former journal, with no inputs.
class Courier {
 public:
  Courier(const FormerCopy& former, FormerJournal& journal, const Deployment& deployment,
          std::shared_ptr<const Campus> campus, const Surroundings& of_host)
      : host_({.lacks_inputs = true},
              {"", former.journal != 0 ? former.journal : made_up_id(journal.spool())}, campus, 0,
              surroundings(former, of_host), Intake::now()),
        links_(loop_, deployment, intake_, wakes_, [] {}),
        followed_(std::move(campus)) {
    journal.lend_to(host_, Intake::now());
  }

  Host& host() { return host_; }

  void poll(const std::shared_ptr<const Campus>& campus) {
    try {
      const bool is_edited = std::exchange(followed_, campus) != campus;
      if (is_edited) host_.follow(campus, Intake::now());
      const std::pair ways(host_.segments(), host_.detours());
      if (std::exchange(ways_, ways) != ways || is_edited) links_.follow_host();
    } catch (const UserError& error) {
      host_.around.note(error.what());
    }
    wakes_.take_all([&](SegmentId segment) { links_.wake(segment); });
    loop_.run_once(EventLoop::now() + tick);
  }

 private:
  Surroundings surroundings(const FormerCopy& former, const Surroundings& of_host) {
    return {.random = of_host.random,
            .note = [name = former.folder.filename().string()](
                        const std::string& text) { spdlog::info("{}: {}", name, text); },
            .verdict_lines = [](std::string_view /*lines*/) {},
            .request_campus = [] {},
            .wake_scribe = [] {},
            .wake_uplink = [this](SegmentId segment) { wakes_.add(segment); },
            .has_key = of_host.has_key};
  }

  EventLoop loop_;
  LinkWakes wakes_;
  Host host_;
  Intake intake_{host_};
  SegmentLinks links_;
  std::shared_ptr<const Campus> followed_;
  std::pair<std::set<SegmentId>, std::map<SegmentId, SegmentId>> ways_;
};

}  // namespace

void Couriers::follow(HistoryId history) {
  if (history <= history_) return;
  history_ = history;
  threads_.clear();
  for (const FormerCopy& former : former_copies(folder_.path())) {
    if (former.compared_with == history) continue;
    ++busy_;
    threads_.emplace_back([this, former](const std::stop_token& stop) {
      bool is_busy = true;
      const auto set_busy = [&](bool is) {
        if (std::exchange(is_busy, is) != is) busy_ += is ? 1 : -1;
      };
      try {
        deliver(former, stop, set_busy);
      } catch (const std::exception& error) {
        spdlog::error("{} cannot be delivered again: {}", former.folder.string(), error.what());
      }
      set_busy(false);
    });
  }
}

void Couriers::deliver(FormerCopy former, const std::stop_token& stop,
                       const std::function<void(bool)>& set_busy) const {
  journal::JournalFiles files(former.folder);
  const journal::Copy copy(files);
  if (copy.last().index == 0) return;
  FormerJournal journal(copy);
  if (!journal.has_ended() || (former.journal == 0 && made_up_id(journal.spool()) == 0)) return;
  Courier courier(former, journal, deployment_, campus_(), around_);
  Host& host = courier.host();
  for (; !stop.stop_requested(); courier.poll(campus_())) {
    if (const UndeliveredReadings refused = journal.tend(host); refused.size() > 0)
      folder_.keep(refused, *host.campus());
    set_busy(is_making_way(host, EventLoop::now()));
    if (!has_redelivered(host)) continue;
    former.compared_with = *host.admission().seats.history();
    return write_label(former);
  }
}

}  // namespace grove::gateway
