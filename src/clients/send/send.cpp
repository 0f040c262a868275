#include "clients/send/send.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "clients/send/batch_reader.h"
#include "clients/send/dispatcher.h"
#include "clients/send/early_rows.h"
#include "clients/send/holds.h"
#include "clients/send/leaps.h"
#include "clients/send/others_history.h"
#include "clients/send/past_leeways.h"
#include "clients/send/several_files.h"
#include "clients/send/skewed_history.h"
#include "clients/send/trouble_notes.h"
#include "io/deploy/deployment.h"
#include "io/net/event_loop.h"
#include "model/moments/lease.h"

namespace grove::send {
namespace {

using namespace std::chrono_literals;
using Then = Batch::Then;

// A stream is held back this far at its start. A short pipe that ends within that time is a file.
constexpr std::size_t max_gathered_entries = 4'000'000;
constexpr auto max_gathering_time = 300ms;
constexpr auto goodbye_patience = 5s;
constexpr Micros min_clock_reset = 400 * (86'400 * second);
constexpr auto max_sleep = 100ms;

Micros unix_time() { return EventLoop::unix_time(); }

Clock::duration seconds(double count) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(count));
}

class Sender {
 public:
  explicit Sender(const Options& options)
      : options_(options),
        input_(options.files.size() == 1 ? std::make_unique<InputFile>(options.files.front()) : nullptr),
        watch_(Deployment(options.dir)),
        campus_(open_client()),
        client_(*opened_),
        dispatcher_(client_, campus_, report_),
        trouble_(campus_, dispatcher_) {}

  void run() {
    const Survey survey = input_ ? begin_input() : merge_inputs();
    attach(survey, !is_stream_);
    guard_others_history(survey);
    guard_sums(survey);
    send_all();
    // Then another source has closed the last rounds.
    const auto is_fenced = [](const Lane& lane) { return lane.feed().stop_reason() == Verdict::fenced; };
    if (past_leeways_)
      past_leeways_->finish(std::ranges::any_of(dispatcher_.lanes(), is_fenced) ? 0
                                                                                : dispatcher_.open_round());
    client_.run_until([&] { return dispatcher_.stopped(); }, goodbye_patience);
    if (leaps_) leaps_->note_doubt(present_round());
    if (others_history_ && batch_.failure.empty()) others_history_->note_wait();
    timeline_.finish();
    note_overturned_rows();
    report_.note_summary();
    if (!batch_.failure.empty()) fail(batch_.failure);
    if (undated_history_) fail(*undated_history_);
  }

 private:
  std::unique_ptr<EntryParser> parser_for(InputFile& input) {
    return std::make_unique<EntryParser>(campus_, input, options_.dialect, watch_, sensors_in_service());
  }

  // The survey is of all of a file, or of the start of a stream.
  Survey begin_input() {
    parser_ = parser_for(*input_);
    std::optional<Survey> survey;
    input_->await_end(max_gathering_time, max_short_pipe_bytes);
    if (input_->can_rewind()) survey = checked_survey();
    reader_.emplace(*parser_, *input_, [this] { client_.post([] {}); });
    if (!survey || !survey->sorted) gather(survey.has_value());
    // Unlike the rows before a broken one, these may have been misread.
    if (!batch_.failure.empty() && parser_->doubts_earlier_rows()) fail(batch_.failure);
    is_stream_ = !survey && batch_.then != Then::end;
    if (!survey) survey.emplace(campus_, future()).add(batch_);
    if (batch_.then == Then::end && batch_.first_line_out_of_order) {
      if (batch_.timed && has_holds_)
        mark_ends_of_holds(batch_.entries, campus_, {first_set_time(*survey), future()});
      batch_.sort();
      was_sorted_here_ = true;
    }
    return std::move(*survey);
  }

  Survey merge_inputs() {
    batch_ = merge_files(options_.files, campus_, std::bind_front(&Sender::parser_for, this), future());
    was_sorted_here_ = true;
    Survey survey(campus_, future());
    survey.add(batch_);
    return survey;
  }

  // A file is stopped before any of its rows. The run then ends as one with no rows does, which closes
  // nothing.
  void guard_others_history(const Survey& survey) {
    if (!survey.timed || is_replay(survey) || options_.may_close_history || !dispatcher_.clock()) return;
    others_history_.emplace(campus_, dispatcher_, clock_);
    if (is_stream_) return;
    if (const std::optional<std::string> reason = others_history_->reason_to_stop(survey))
      end_input("nothing was sent: " + *reason);
  }

  void guard_sums(const Survey& survey) {
    if (!dispatcher_.clock() || !batch_.failure.empty()) return;
    std::optional<std::string> reason;
    if (has_holds_ && !options_.dialect.suits_holds) reason = skew_by_holds(campus_, survey, timeline_);
    if (!reason && !options_.timeline.leeway && !is_replay(survey))
      reason = skew_of_days(campus_, survey, timeline_, options_.dialect);
    if (reason) end_input("nothing was sent: " + *reason);
  }

  void end_input(std::string failure) {
    reader_.reset();
    batch_ = {.timed = true, .then = Then::end, .failure = std::move(failure)};
    position_ = 0;
  }

  // The client reads the campus by itself, and steps would mean other values under an edit's ids.
  Campus open_client() {
    std::optional<Campus> campus = Deployment(options_.dir).campus();
    while (true) {
      opened_.emplace(options_.dir);
      std::optional<Campus> edited = watch_.edited();
      if (!edited) break;
      campus = std::move(edited);
    }
    for (Sensor& sensor : campus->sensors) sensor.hold = options_.dialect.hold.value_or(sensor.hold);
    return std::move(*campus);
  }

  std::filesystem::path leeways_folder() const { return options_.dir / "senders" / "leeways"; }

  // Those whose former calibrations have surely been in use.
  std::set<std::string> sensors_in_service() const {
    if (campus_.former_calibrations.empty() || options_.timeline.replay || options_.timeline.origin)
      return {};
    return PastLeeways::sensors_sent(leeways_folder());
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw UserError(input_ ? fmt::format("{}: {}", input_->name(), cause) : std::string(cause));
  }

  Moment future() const { return options_.timeline.origin ? never : unix_time() + max_time_ahead; }

  Survey checked_survey() {
    try {
      Survey survey = survey_file(campus_, *parser_, future());
      if (survey.sorted || survey.entries <= max_unsorted_entries) return survey;
    } catch (const UserError& error) {
      fail(error.what());
    }
    fail(fmt::format(
        "the rows are out of order, and more than the {} readings that can be sorted here; sort them first",
        max_unsorted_entries));
  }

  // Collects all of the input in batch_, or its start up to and including a sensor of the campus.
  void gather(bool all) {
    std::optional<Clock::time_point> first_reading;
    while (batch_.then != Then::end) {
      if (auto next = reader_->take()) {
        if (!first_reading && std::ranges::any_of(next->entries, &Entry::known)) first_reading = Clock::now();
        batch_.append(std::move(*next));
      } else {
        if (!all) report_.flush();
        client_.poll(10ms);
      }
      if (all) continue;
      if (!first_reading) {
        if (batch_.then == Then::long_pause || batch_.entries.size() > max_gathered_entries)
          refuse_unknown_sensors();
      } else if (batch_.then == Then::long_pause || Clock::now() > *first_reading + max_gathering_time) {
        return;
      }
      if (batch_.entries.size() > max_gathered_entries) return;
    }
  }

  // Before any known sensor has come there is no source, and so no clock, but the writer may be waiting.
  void refuse_unknown_sensors() {
    show_notes();
    for (const Entry& entry : batch_.entries)
      refuse(entry, batch_.timed ? -1 : entry.moment, Verdict::unknown_sensor);
    batch_.entries.clear();
    batch_.unknown_names.clear();
  }

  // Options that only repeat the campus's settings make no replay.
  bool is_replay(const Survey& survey) const {
    const TimelineOptions& wanted = options_.timeline;
    const bool has_other_dates = (wanted.origin && wanted.origin != campus_.origin) ||
                                 (wanted.interval && wanted.interval != campus_.round_period);
    return wanted.replay || (survey.timed && has_other_dates);
  }

  void attach(const Survey& survey, bool whole) {
    if (!whole) dispatcher_.follow_edits();
    for (const SensorId sensor : survey.sensors) dispatcher_.enlist(sensor);
    const TimelineOptions& wanted = options_.timeline;
    const bool follows_clock = !wanted.replay && !wanted.origin;
    // The origin moves only once, so for real history it is the user's to choose.
    if (whole && follows_clock && !campus_.origin && Deployment(options_.dir).is_lab()) {
      if (const std::optional<Span> sample = span_of_sample(survey)) dispatcher_.ask_for(*sample);
    }
    if (is_replay(survey)) {
      dispatcher_.state_replay();
    } else if (survey.timed) {
      dispatcher_.date_by_clock();
    }
    dispatcher_.start_lanes(0);
    const Clock::time_point deadline = Clock::now() + seconds(options_.connect_timeout_s);
    while (!dispatcher_.clock() && !dispatcher_.stopped()) {
      client_.poll(max_sleep);
      trouble_.note_unreached(options_.dir);
      if (Clock::now() > deadline) {
        throw UserError(fmt::format("nothing was sent: the deployment in {} did not answer in {} s",
                                    options_.dir.string(), options_.connect_timeout_s));
      }
    }
    if (survey.timed && follows_clock && !dispatcher_.clock()) refuse_without_clock(whole);
    clock_ = dispatcher_.clock().value_or(Timeline{unix_time(), campus_.round_period});
    if (!survey.timed && !wanted.replay) leaps_.emplace(campus_, survey, whole, dispatcher_);
    settle_timeline(survey, whole);
  }

  // Only a source that is let in learns when round 0 began. Without that, no time has a round.
  void refuse_without_clock(bool whole) {
    for (const Lane& lane : dispatcher_.lanes()) {
      if (const std::optional<Verdict> reason = lane.feed().stop_reason())
        kept_out_[lane.segment()] = *reason;
    }
    if (whole) return;
    trouble_.note_waits();
    fail("nothing was sent, since the collector has refused the stream's first sensors");
  }

  Round present_round() const { return std::max<std::int64_t>(clock_.round_of(unix_time()), 0); }

  void settle_timeline(const Survey& survey, bool whole) {
    TimelineOptions wanted = options_.timeline;
    if (dispatcher_.clock() && !wanted.replay && !wanted.origin && is_history(survey, whole, clock_)) {
      const Timeline replay =
          choose_timeline(survey, whole, clock_, {.interval = wanted.interval, .replay = true});
      undated_history_ = fmt::format(
          "these times are from before round 0, at {}, so they are late. To keep their dates, start a "
          "deployment whose campus has an earlier \"origin\", as `grove import --origin {}` gives it. To "
          "try them here under other dates, give --replay",
          format_time(clock_.origin), format_time(replay.origin - replay.origin % (86'400 * second)));
      // A stream may yet reach the present, and whoever set an origin chose where history begins.
      if (!whole || campus_.origin) Report::note(*std::exchange(undated_history_, std::nullopt));
    }
    if (!wanted.origin && !wanted.replay) wanted.origin = campus_.origin;
    timeline_ = choose_timeline(survey, whole, clock_, wanted);
    if (timeline_.leeway >= timeline_.interval) fail("--leeway must be shorter than a round");
    if (survey.timed) past_leeways_.emplace(leeways_folder(), campus_, timeline_);
    if (timeline_.skips_unset_clock) {
      Report::note(
          fmt::format("the times before {} lie over a year from the rest, so they are taken for an unset "
                      "clock's; if they are right, give --origin {}",
                      format_time(timeline_.origin), format_time(survey.earliest.value_or(0))));
    }
    if (timeline_.replays_history) {
      Report::note(
          fmt::format("these times are from before the deployment began, so they are replayed from round 0, "
                      "as with --origin {} --interval {}",
                      format_time(timeline_.origin), static_cast<double>(timeline_.interval) / second));
    }
  }

  void send_all() {
    show_notes();
    // The grants tell which times an earlier run may have sent.
    while (past_leeways_ && dispatcher_.awaiting_attachments(Clock::now())) client_.poll(max_sleep);
    while (true) {
      if (past_leeways_) follow_grants();
      const bool caught_up = deal();
      if (caught_up && batch_.then == Then::end) holds_.finish();
      if (past_leeways_) past_leeways_->save();
      dispatcher_.pump(caught_up ? batch_.then : awaits_rows_ ? Then::long_pause : Then::more);
      trouble_.note_waits();
      report_.flush();
      if (dispatcher_.drained()) return;
      const Clock::duration until_due =
          caught_up || awaits_rows_ || !dispatcher_.has_room() ? max_sleep : next_due_ - Clock::now();
      client_.poll(std::chrono::ceil<std::chrono::microseconds>(
          std::clamp<Clock::duration>(until_due, {}, max_sleep)));
    }
  }

  void follow_grants() {
    for (auto& [sensor, closed] : dispatcher_.take_grants()) {
      if (!past_leeways_->note_grant(sensor, std::move(closed))) continue;
      const auto moved = moved_before_grant_.extract(sensor);
      for (const Round round : past_leeways_->doubted_rounds(sensor)) {
        if (moved && moved.mapped().contains(round) && dispatcher_.withdraw(sensor, round))
          refuse_as_possible_copy(sensor, round);
      }
    }
    past_leeways_->note_settled(dispatcher_.settled_below());
  }

  // Whether a source with another leeway may have counted this row in the round before. --leeway denies that,
  // and a held value would stand in this round too.
  bool may_have_counted(const Entry& entry, Round round) {
    if (entry.refusal || options_.timeline.leeway || campus_.sensors[entry.sensor].hold > 0 ||
        std::cmp_equal(round, timeline_.round_of(entry.moment - timeline_.leeway)))
      return false;
    if (past_leeways_->has_grant(entry.sensor))
      return std::ranges::count(past_leeways_->doubted_rounds(entry.sensor), round) > 0;
    moved_before_grant_[entry.sensor].add({round, round + 1});
    return false;
  }

  void refuse_as_possible_copy(SensorId sensor, Round round) {
    refuse({.sensor = sensor}, static_cast<std::int64_t>(round), Verdict::already_reported);
    if (std::exchange(noted_copy_, true)) return;
    Report::note(
        fmt::format("a row from just before round {} is refused, since a run from another directory may have "
                    "counted it in "
                    "the round before; send from one directory, or give every run the same --leeway",
                    round));
  }

  // Gives the dispatcher what it has room for. Returns whether that was all the input so far.
  bool deal() {
    for (std::size_t taken = 0;; ++taken) {
      if ((!deal_batch() && !awaits_rows_) || taken > BatchReader::max_queued_batches) return false;
      auto next = reader_ ? reader_->take() : std::nullopt;
      if (!next) return !awaits_rows_;
      if (awaits_rows_) {
        batch_.append(std::move(*next));
      } else {
        batch_ = std::move(*next);
        position_ = 0;
      }
      show_notes();
    }
  }

  bool deal_batch() {
    const Moment horizon = batch_.timed ? future() : never;
    const Round present = present_round();
    const EarlyRows::Now now{EventLoop::now(), unix_time()};
    for (; position_ < batch_.entries.size(); ++position_) {
      const Entry& entry = batch_.entries[position_];
      if (!kept_out_.empty()) {
        refuse(entry, -1,
               entry.refusal ? *entry.refusal : kept_out_.at(campus_.sensors[entry.sensor].segment));
        continue;
      }
      if (is_stream_ && batch_.timed && !settle_leeway(horizon, now)) return false;
      const bool may_move = past_leeways_ && entry.known() && past_leeways_->may_move(entry.moment);
      const std::int64_t round = may_move ? past_leeways_->round_of(entry) : timeline_.round_of(entry.moment);
      const Round open = dispatcher_.open_round();
      if (!entry.known() || std::cmp_less(round, open)) {
        const bool unset =
            batch_.timed && (entry.moment == no_time || (round < 0 && timeline_.skips_unset_clock));
        // A row that is merely old says nothing against a newer value.
        const bool is_reset = batch_.timed && round < 0 && latest_moment_ - entry.moment > min_clock_reset;
        if ((unset || is_reset) && !was_sorted_here_) end_hold(entry);
        refuse(entry, unset ? -1 : round, entry.refusal.value_or(unset ? Verdict::bad_time : Verdict::late));
      } else if (entry.moment > horizon ||
                 std::cmp_greater(round, std::max(open, present) + horizon_rounds) ||
                 (leaps_ && leaps_->refuses(round))) {
        if (!was_sorted_here_) end_hold(entry);
        refuse(entry, round, Verdict::beyond_horizon);
      } else if (stops_before(round)) {
        return true;
      } else if (!enter(round, present)) {
        return false;
      } else {
        dispatcher_.enlist(entry.sensor);
        if (past_leeways_) past_leeways_->note_sent(entry, now.unix_time);
        if (may_move && may_have_counted(entry, round)) {
          refuse_as_possible_copy(entry.sensor, round);
        } else if (!add(entry, round)) {
          refuse(entry, round, entry.refusal.value_or(Verdict::duplicate));
        }
        latest_moment_ = std::max(latest_moment_, entry.moment);
        if (entry.ends_hold) end_hold(entry);
      }
    }
    return true;
  }

  // Ends the input here, if this round would close the history of other sensors.
  bool stops_before(Round round) {
    std::optional<std::string> reason =
        others_history_ ? others_history_->reason_to_stop(round) : std::nullopt;
    if (reason) end_input(std::move(*reason));
    return reason.has_value();
  }

  // False if the present entry must wait.
  bool settle_leeway(Moment horizon, EarlyRows::Now now) {
    const std::span rows = std::span(batch_.entries).subspan(position_);
    awaits_rows_ = !early_rows_.settle(rows, batch_.then == Then::end, horizon, now);
    note_overturned_rows();
    if (awaits_rows_ && !std::exchange(noted_leeway_, true)) {
      Report::note(fmt::format(
          "{} is just before a round, so it waits a while for later times to tell whether it is meant for "
          "that round; --leeway {} says that it is, and --leeway 0 that it is not",
          format_time(rows[0].moment), static_cast<double>(jitter_of(timeline_.interval)) / second));
    }
    return !awaits_rows_;
  }

  void note_overturned_rows() {
    if (!early_rows_.are_overturned() || std::exchange(noted_overturn_, true)) return;
    Report::note(
        "in a file of the times so far, some from just before a round would have got another round; --leeway "
        "settles that");
  }

  bool add(const Entry& entry, std::int64_t round) {
    if (!has_holds_ || campus_.sensors[entry.sensor].hold == 0)
      return !entry.refusal && dispatcher_.add(entry.sensor, entry.steps);
    if (!batch_.timed) return holds_.add(entry, 0, campus_.round_period);
    return holds_.add(entry, entry.moment - timeline_.origin - round * timeline_.interval,
                      timeline_.interval);
  }

  void end_hold(const Entry& entry) {
    if (!entered_ || !entry.known() || campus_.sensors[entry.sensor].hold == 0) return;
    const auto open = static_cast<std::int64_t>(dispatcher_.open_round());
    holds_.end(entry.sensor,
               batch_.timed ? latest_moment_ - timeline_.origin - open * timeline_.interval : 0);
  }

  // Whether the round may take readings now.
  bool enter(Round round, Round present) {
    if (entered_ == round) return true;
    while (round > dispatcher_.open_round()) {
      holds_.fill();
      dispatcher_.open(std::clamp(holds_.next_round(), dispatcher_.open_round() + 1, round));
      if (leaps_) leaps_->on_round(dispatcher_.open_round(), present);
      if (!dispatcher_.has_room()) return false;
    }
    if (!dispatcher_.has_room()) return false;
    if (options_.rounds_per_s) {
      const Clock::time_point now = Clock::now();
      if (now < next_due_) return false;
      // Keeps the average through small delays, and makes no burst after a long one.
      next_due_ = (now - next_due_ > max_sleep ? now : next_due_) + seconds(1 / *options_.rounds_per_s);
    }
    if (leaps_) leaps_->on_round(round, present);
    entered_ = round;
    return true;
  }

  void refuse(const Entry& entry, std::int64_t round, Verdict verdict) {
    const std::string& name =
        entry.known() ? campus_.sensors[entry.sensor].name : batch_.unknown_names[entry.sensor];
    report_.print(round, Report::label(name), verdict);
    if (entry.known()) client_.note_refusals(name, verdict);
  }

  void show_notes() {
    for (const std::string& note : std::exchange(batch_.notes, {})) Report::note(note);
    if (batch_.first_line_out_of_order && !std::exchange(noted_disorder_, true)) {
      Report::note(fmt::format(
          "line {} is out of order: a stream's rows for a round that has passed are refused as late, "
          "so sort them or send a file",
          *batch_.first_line_out_of_order));
    }
  }

  const Options& options_;
  std::unique_ptr<InputFile> input_;  // Unless there are several.
  CampusWatch watch_;
  std::optional<Client> opened_;
  Campus campus_;
  std::unique_ptr<EntryParser> parser_;
  Report report_;
  Client& client_;
  Dispatcher dispatcher_;
  TroubleNotes trouble_;
  Holds holds_{campus_, dispatcher_, report_};
  const bool has_holds_ =
      std::ranges::any_of(campus_.sensors, [](const Sensor& sensor) { return sensor.hold > 0; });
  std::optional<BatchReader> reader_;
  Timeline clock_;
  Timeline timeline_;
  EarlyRows early_rows_{timeline_};
  std::optional<PastLeeways> past_leeways_;          // If the rows have times.
  std::optional<std::string> undated_history_;       // Why the input's times have no rounds.
  std::map<SegmentId, Verdict> kept_out_;            // If all the segments of a file of times are.
  std::map<SensorId, RoundSet> moved_before_grant_;  // The rounds to which a leeway has moved rows.
  std::optional<Leaps> leaps_;
  std::optional<OthersHistory> others_history_;
  Batch batch_;
  std::size_t position_ = 0;
  std::optional<Round> entered_;
  Moment latest_moment_ = 0;  // Of the entries that had a round.
  Clock::time_point next_due_;
  bool is_stream_ = false;
  bool awaits_rows_ = false;  // Only later ones can give the present entry its round.
  bool was_sorted_here_ = false;
  bool noted_copy_ = false;
  bool noted_disorder_ = false;
  bool noted_leeway_ = false;
  bool noted_overturn_ = false;
};

}  // namespace

void send_files(const Options& options) { Sender(options).run(); }

}  // namespace grove::send
