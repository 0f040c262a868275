#include "gateway/process/journal_thread.h"

#include <spdlog/spdlog.h>

namespace grove::gateway {
namespace {

// Forwarded requests and their answers pass through this thread, so a sync holds them up. A write therefore
// waits this long for the answers to the last one to leave, and for the requests that have come to join it.
constexpr Micros patience_for_forwarded = millisecond;

}  // namespace

JournalThread::JournalThread(Intake& intake, SpoolFolder& folder, LineWriter& writer,
                             const NetworkSettings& of_a_segment, const GatewaySettings& settings,
                             journal::Run run, JournalLimits limits)
    : intake_(intake),
      folder_(folder),
      network_(loop_, folder.record().name, of_a_segment, settings.copy_address, folder.address()),
      address_(network_.address()),
      guard_(Deployment(settings.deployment), folder, network_),
      scribe_(
          folder.record(), run, limits, network_, folder,
          [this](const HostRecord& record) {
            guard_.follow_record();
            network_.set_hosts(record.journal, record.others);
          },
          settings.is_reserve),
      envoy_(loop_, of_a_segment,
             [this](const journal::HostName& member, Revision roster) {
               if (journal::Journal* const own = scribe_.own_journal()) own->give_way_to(member, roster);
               network_.wake();
             }),
      forwarder_(
          network_.for_requests(), [this] { return find_primary(); }, [this] { wake(); }),
      forwarded_(network_.for_requests(), std::bind_front(&LineWriter::answer, &writer), [this] { wake(); }) {
  intake_.with_host([&](Host& host) { guard_.exchange(host); });
  folder.save_address(address_);
  network_.drive(*this);
  network_.on_envoy([this](const journal::Roster& roster) {
    journal::Journal* const own = scribe_.own_journal();
    return own != nullptr ? own->hear_from_reserve(roster) : Revision{};
  });
  forwarded_.on_refused_writes([this](ByteView saved) {
    const RefusedWrites writes = RefusedWrites::load(saved);
    intake_.with_host([&](Host& host) { host.refused_writes.add_all(writes); });
  });
  network_.drive_requests(forwarder_, forwarded_);
}

JournalThread::~JournalThread() {
  is_stopped_ = true;
  loop_.post([] {});
}

void JournalThread::start(std::function<void(std::exception_ptr)> on_failure) {
  thread_ = std::jthread([this, on_failure = std::move(on_failure)] {
    try {
      while (!is_stopped_) loop_.run_once(never);
    } catch (...) {
      on_failure(std::current_exception());
    }
  });
}

void JournalThread::wake() {
  if (!is_woken_.exchange(true)) loop_.post([this] { network_.wake(); });
}

std::vector<Trouble> JournalThread::troubles() const {
  std::vector<Trouble> all = guard_.troubles();
  if (std::optional<Trouble> slow = slow_hosts_.trouble()) all.push_back(std::move(*slow));
  return all;
}

void JournalThread::reconfigure(NetworkSettings of_a_segment, std::shared_ptr<const Campus> campus) {
  loop_.post([this, settings = std::move(of_a_segment), campus = std::move(campus)] {
    try {
      network_.reconfigure(settings, *campus);
      envoy_.reconfigure(settings);
    } catch (const UserError& error) {
      spdlog::warn("the keys for the second copy stay as they were: {}", error.what());
    }
  });
}

Micros JournalThread::poll(Micros now) {
  exchange();
  guard_.review(scribe_.own_journal());
  const Micros wake = scribe_.work(now);
  guard_.review(scribe_.own_journal());
  if (const journal::Journal* const own = scribe_.own_journal())
    slow_hosts_.review(*own, folder_.record(), address_);
  seek_missing_member(now);
  return exchange() ? now : std::min(wake, scribe_.write_put_off_until());
}

void JournalThread::seek_missing_member(Micros now) {
  const journal::Journal* const own = scribe_.own_journal();
  const HostRecord& record = folder_.record();
  const std::optional<journal::HostName> name = own != nullptr ? own->member_to_call() : std::nullopt;
  const auto member = std::ranges::find(record.others, name.value_or(""), &journal::HostEntry::name);
  if (!name || member == record.others.end()) return envoy_.rest();
  Greeting greeting{record.journal, record.name};
  if (const journal::Roster& roster = own->copy().roster(); roster.members.size() == 1)
    greeting.roster.emplace(roster);
  envoy_.seek(*member, std::move(greeting), now);
}

std::optional<Forwarder::Primary> JournalThread::find_primary() const {
  const std::optional<journal::HostName> host = scribe_.primary();
  if (!host) return std::nullopt;
  return Forwarder::Primary{*host, network_.unproved_by(*host)};
}

bool JournalThread::exchange() {
  const std::uint64_t before = writes_ended_;
  const bool has_work = intake_.with_host([&](Host& host) {
    is_woken_ = false;
    if (network_.take_knock()) host.membership.ask_again();
    guard_.exchange(host);
    const bool gathers = forwarded_.unanswered_count() > intake_.gathered_count();
    const bool has_more = scribe_.exchange(host, Intake::now(), gathers ? patience_for_forwarded : 0);
    writes_ended_ = host.admission().spool.writes_ended();
    return has_more;
  });
  if (writes_ended_ != before) intake_.notify_written(writes_ended_);
  return has_work;
}

}  // namespace grove::gateway
