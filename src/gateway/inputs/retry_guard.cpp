#include "gateway/inputs/retry_guard.h"

#include "gateway/admission/input_notes.h"
#include "io/http/answer_watch.h"

namespace grove::gateway {
namespace {

using Fate = UnansweredWrites::Fate;
using Novelty = UnansweredWrites::Novelty;

// For the answer to an equal reading.
constexpr Micros patience = 3 * second;

std::vector<UnansweredWrites::Key> keys_of(const Batch& batch, std::span<const std::size_t> places) {
  std::vector<UnansweredWrites::Key> keys;
  keys.reserve(places.size());
  for (const std::size_t place : places) {
    const Batch::Offer& offer = batch.offers[place];
    keys.push_back(UnansweredWrites::key_of(batch.table().sensors()[offer.sensor].name, offer.text_digest));
  }
  return keys;
}

std::vector<std::size_t> stored_untimed_offers(const Batch& batch, const Refusals& refusals) {
  std::vector<bool> is_refused(batch.offers.size());
  for (const std::size_t place : refusals.offers) is_refused[place] = true;
  for (const std::size_t place : refusals.undecided) is_refused[place] = false;
  std::vector<std::size_t> places = batch.untimed_offers();
  std::erase_if(places, [&](std::size_t place) { return is_refused[place]; });
  return places;
}

void withdraw_retries(const Admission& admission, Batch& batch, std::span<const std::size_t> places,
                      std::span<const Novelty> novelties) {
  std::vector<Batch::Copy> copies;
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (novelties[index] == Novelty::fresh) continue;
    const Batch::Offer& offer = batch.offers[places[index]];
    const std::optional<Batch::Offer> present = admission.present_value(batch.table().id_of(offer.sensor));
    const bool may_be_news =
        batch.table().is_held(offer.sensor) && (!present || present->value.steps != offer.value.steps);
    copies.push_back({.offer = places[index], .ends_hold = may_be_news});
  }
  batch.withdraw(copies, "it has no timestamp, and may be the retry of a write whose answer was not read");
}

// Its writer may have had the answer to a retry since, from a host or a gateway that has forgotten it.
bool may_have_been_retried(const Admission& admission, const HttpRequest& request, Micros now) {
  const Micros unwatched_until = request.cancellation.stop_requested() ? now : admission.term_began_at;
  return unwatched_until - request.received_at > least_retry_gap;
}

}  // namespace

Refusals RetryGuard::take(Batch& batch, const HttpRequest& request, HttpResponse& response,
                          const RemoteClient& remote) {
  if (batch.untimed_offers().empty()) return intake_.take(batch, batch.arrival());
  const auto watch = std::make_shared<AnswerWatch>();
  UnansweredWrites::HasArrived has_arrived = remote.has_answer_arrived;
  if (!has_arrived) has_arrived = [watch](Micros /*since*/) { return watch->has_arrived(); };
  Micros came_at = never;
  std::optional<Write> write;
  const auto screen = [&](Admission& admission, Instant now) {
    if (remote.is_gone.stop_requested() || may_have_been_retried(admission, request, now.steady))
      throw MustComeAgain("a line has no timestamp, and has waited while its retry may have been taken");
    came_at = std::min(came_at, now.steady);
    write = begin(admission, batch, has_arrived, came_at, request.received_at);
    if (!write && now.steady > came_at + patience)
      throw MustComeAgain(
          "a line has no timestamp, and may be the retry of a write that still awaits its answer");
    return write.has_value();
  };
  const auto make_notes = [&](const Refusals& refusals) {
    if (!write) return std::vector<InputNote>();
    write->writes->note_stored(write->ticket, keys_of(batch, stored_untimed_offers(batch, refusals)));
    return take_notes(*write);
  };
  try {
    Refusals refusals = intake_.take(batch, batch.arrival(), make_notes, {}, {}, screen);
    if (!write) return refusals;
    watch->on_end = [this, begun = *write](AnswerWatch::Outcome outcome) {
      end(begun, outcome == AnswerWatch::Outcome::read ? Fate::answered : Fate::unknown);
    };
    response.watch = watch;
    return refusals;
  } catch (...) {
    if (write) end(*write, Fate::unknown);
    throw;
  }
}

std::optional<RetryGuard::Write> RetryGuard::begin(Admission& admission, Batch& batch,
                                                   const UnansweredWrites::HasArrived& has_arrived,
                                                   Micros came_at, Micros received_at) {
  withdraw_overtaken(admission, batch, received_at);
  const std::vector<std::size_t> places = batch.untimed_offers();
  const auto begun =
      admission.unanswered->begin(keys_of(batch, places), has_arrived, came_at, Intake::now().steady);
  if (!begun) return std::nullopt;
  for (const std::size_t place : places) {
    Micros& newest = newest_[admission.spool.number_of(batch.table().id_of(batch.offers[place].sensor))];
    newest = std::max(newest, received_at);
  }
  withdraw_retries(admission, batch, places, begun->novelties);
  return Write{admission.unanswered, begun->ticket};
}

// A try that its writer has given up may get its turn after the retry has had its answer.
void RetryGuard::withdraw_overtaken(const Admission& admission, Batch& batch, Micros received_at) const {
  if (Intake::now().steady - received_at <= least_retry_gap) return;
  std::vector<Batch::Copy> copies;
  for (const std::size_t place : batch.untimed_offers()) {
    const auto newest =
        newest_.find(admission.spool.number_of(batch.table().id_of(batch.offers[place].sensor)));
    if (newest != newest_.end() && newest->second - received_at > least_retry_gap) copies.push_back({place});
  }
  batch.withdraw(copies, "it has no timestamp, and a later write, which may be its retry, has overtaken it");
}

void RetryGuard::end(const Write& write, Fate fate) {
  intake_.with_admission([&](Admission& admission) {
    write.writes->end(write.ticket, fate, Intake::now().steady);
    if (write.writes != admission.unanswered) return;
    for (const InputNote& note : take_notes(write)) admission.spool.add_note(note);
  });
  intake_.notify();  // An equal reading may wait for this.
}

std::vector<InputNote> RetryGuard::take_notes(const Write& write) const {
  std::optional<UnansweredWrites::Note> note = write.writes->take_note();
  if (!note) return {};
  return {{unanswered_writes_key, note->replaces, std::move(note->bytes)}};
}

}  // namespace grove::gateway
