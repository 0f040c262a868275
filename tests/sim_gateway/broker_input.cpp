#include "sim_gateway/broker_input.h"

#include "sim_gateway/tally.h"

namespace grove::sim {

using Burst = gateway::BrokerReader::Burst;

BrokerInput::BrokerInput(Process& process, BrokerNode& broker, const gateway::MqttSettings& settings,
                         std::uint64_t seed)
    : process_(process), broker_(broker), reader_(settings, process.table()->mappings(), seed) {
  keep_session(process.host().admission(), settings.broker);
  reader_.restore(process.host().admission());
}

BrokerInput::~BrokerInput() {
  tally(Sight::redelivery, reader_.subscriber().repeat_count());
  hang_up(true);
}

void BrokerInput::hang_up(bool broker_notices) {
  if (line_) broker_.hang_up(std::exchange(line_, nullptr), broker_notices);
  is_subscribed_ = false;
  unsent_.clear();
}

bool BrokerInput::is_caught_up() {
  return is_subscribed_ && process_.now().steady - caught_up_at_ < gateway::Sealer::backlog_pause;
}

void BrokerInput::poll() try {
  while (finish_errand() && take_step()) {
  }
} catch (const gateway::NotServing&) {
  errand_.reset();
  hang_up(true);
  step_ = Step::left;
}

bool BrokerInput::finish_errand() {
  if (errand_ && errand_->advance(process_.now()) != gateway::Errand::Need::nothing) return false;
  errand_.reset();
  return true;
}

bool BrokerInput::take_step() {
  switch (step_) {
    case Step::dial:
      return dial();
    case Step::read:
      if (!reader_.must_read_again(process_.table())) {
        read();
      } else if (!has_room()) {
        return false;
      } else {
        new_burst();
        store();
        step_ = Step::read_again;
      }
      return true;
    case Step::read_again:
      read_again();
      return true;
    case Step::tend:
      step_ = Step::answer;
      if (!is_subscribed_ || !reader_.needs_tending() || !has_room()) return true;
      new_burst().tend(unsent_);
      store();
      return true;
    case Step::answer:
      return answer();
    case Step::fail:
      fail();
      return true;
    default:
      return false;
  }
}

bool BrokerInput::dial() {
  if (is_leaving_) {
    step_ = Step::left;
    return true;
  }
  const Micros now = process_.now().steady;
  if (now < next_dial_ || !has_room()) return false;
  line_ = broker_.dial([this] { process_.poll_inputs(); });
  if (!line_) return false;
  reader_.prepare(process_.host().admission());
  reader_.connect(now, unsent_, process_.host().may_be_retired(now));
  new_burst();
  store();
  step_ = Step::answer;
  return true;
}

void BrokerInput::read() {
  step_ = Step::fail;
  if (is_leaving_) return;
  Bytes& inbox = line_->inbox;
  try {
    const std::size_t consumed = new_burst().receive(inbox, has_room());
    inbox.erase(inbox.begin(), inbox.begin() + static_cast<std::ptrdiff_t>(consumed));
    if (!line_->is_closed) step_ = Step::tend;
  } catch (const mqtt::SessionTakenOver&) {
    was_taken_over_ = true;
  }
  unread_bytes_ = inbox.size();
  store();
}

// An MqttInput would wait for its turn, which this cannot. What is dropped for that has had no success.
void BrokerInput::read_again() {
  step_ = Step::read;
  reader_.read_again(burst_->table, [&](Burst& burst) {
    gateway::Errand(process_.host(), burst.batch, process_.now().unix_time,
                    std::bind_front(&Burst::take_notes, &burst), reader_.term())
        .advance(process_.now());
  });
}

void BrokerInput::tend_kept_messages() {
  gateway::Host& host = process_.host();
  host.note_inputs_version(process_.table()->served().campus_version, process_.now().steady);
  if (!reader_.kept().owes_verdicts()) return;
  const Micros checked_at = reader_.kept().await_word(host, process_.now());
  if (!reader_.must_read_again(process_.table())) reader_.kept().refuse_before(checked_at, host.report);
}

bool BrokerInput::answer() try {
  const Micros now = process_.now().steady;
  reader_.follow_seats(process_.host().admission());
  tend_kept_messages();
  reader_.acknowledge(now, unsent_);
  broker_.send(line_, std::exchange(unsent_, {}), process_.answer());
  caught_up_at_ = std::min(now, reader_.subscriber().waits_since());
  is_subscribed_ |= reader_.subscriber().subscribed();
  step_ = Step::read;
  return line_->inbox.size() > unread_bytes_;
} catch (const mqtt::BrokerError&) {
  step_ = Step::fail;
  return true;
}

void BrokerInput::fail() {
  hang_up(true);
  const Micros now = process_.now().steady;
  if (std::exchange(was_taken_over_, false)) process_.host().membership.doubt(now);
  next_dial_ = now + 500 * millisecond;
  step_ = Step::dial;
}

bool BrokerInput::has_room() { return process_.has_room(reader_.term()); }

Burst& BrokerInput::new_burst() { return burst_.emplace(reader_, process_.table(), process_.now()); }

void BrokerInput::store() {
  if (!burst_->needs_storing()) return;
  errand_.emplace(process_.host(), burst_->batch, burst_->batch.arrival(),
                  std::bind_front(&Burst::take_notes, &*burst_), reader_.term());
}

}  // namespace grove::sim
