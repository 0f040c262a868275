#include "clients/send/past_leeways.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "clients/send/report.h"
#include "io/deploy/files.h"
#include "io/net/descriptor.h"

namespace grove::send {
namespace {

constexpr std::size_t max_stretches = 4096;  // For each sensor.
constexpr Micros least_reach = 60 * second;

}  // namespace

PastLeeways::PastLeeways(const std::filesystem::path& folder, const Campus& campus, const Timeline& timeline)
    : campus_(campus),
      timeline_(timeline),
      file_(folder / fmt::format("{}-{}.1", timeline.origin, timeline.interval)),
      earlier_(read(file_)),
      widest_(jitter_of(timeline.interval)) {
  for (const auto& [sensor, stretches] : earlier_.stretches) {
    for (const Stretch& stretch : stretches) widest_ = std::max(widest_, stretch.leeway);
  }
}

PastLeeways::Record PastLeeways::read(const std::filesystem::path& file) try {
  if (!std::filesystem::exists(file)) return {};
  const std::string text = read_text_file(file);
  ByteReader in(as_bytes(text));
  return decoded<Record>(in);
} catch (const std::runtime_error& error) {
  Report::note(fmt::format("earlier runs' leeways are unknown, since {} cannot be read: {}", file.string(),
                           error.what()));
  return {};
}

std::set<std::string> PastLeeways::sensors_sent(const std::filesystem::path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(folder, error)) {
    if (file.path().extension() != ".1") continue;
    const Record record = read(file);
    if (!record.closed) continue;
    for (const auto& [name, rounds] : *record.closed) names.insert(name);
  }
  return names;
}

bool PastLeeways::may_move(Micros time) const {
  return timeline_.interval - phase_of(time, timeline_.origin, timeline_.interval) <=
         std::max(widest_, timeline_.leeway);
}

const PastLeeways::Stretch* PastLeeways::earlier_stretch(const Entry& row) const {
  const auto found = earlier_.stretches.find(campus_.sensors[row.sensor].name);
  if (found == earlier_.stretches.end()) return nullptr;
  const auto has_time = [&](const Stretch& each) {
    return each.first <= row.moment && row.moment <= each.last;
  };
  const auto stretch = std::ranges::find_if(found->second, has_time);
  return stretch == found->second.end() ? nullptr : &*stretch;
}

std::int64_t PastLeeways::round_of(const Entry& row) {
  const Stretch* const earlier = earlier_stretch(row);
  if (earlier == nullptr) return timeline_.round_of(row.moment);
  const std::int64_t round = timeline_.round_of(row.moment - timeline_.leeway + earlier->leeway);
  if (round != timeline_.round_of(row.moment) && !std::exchange(has_noted_use_, true)) {
    Report::note(
        fmt::format("some times from just before a round keep the rounds that an earlier run gave them, "
                    "so that no row counts twice; {} has those",
                    file_.string()));
  }
  return round;
}

void PastLeeways::note_sent(const Entry& row, Micros unix_time) {
  if (!std::exchange(has_rows_, true)) has_news_ = true;
  Own& own = own_[row.sensor];
  if (earlier_stretch(row) != nullptr) {
    own.latest_of_earlier = std::max(own.latest_of_earlier.value_or(row.moment), row.moment);
    return;
  }
  has_movable_rows_ = has_movable_rows_ || may_move(row.moment);
  std::vector<Stretch>& stretches = own.stretches;
  Micros& latest = own.latest;
  if (stretches.empty() || stretches.back().leeway != timeline_.leeway) {
    if (!stretches.empty()) stretches.back().last = latest;
    stretches.push_back({row.moment, row.moment - 1, timeline_.leeway});
  }
  latest = std::max(latest, row.moment);
  Stretch& open = stretches.back();
  if (open.first <= row.moment && row.moment <= open.last) return;
  open.first = std::min(open.first, row.moment);
  open.last = latest + std::max(std::min(latest - open.first, unix_time - latest), least_reach);
  has_news_ = true;
}

bool PastLeeways::note_grant(SensorId sensor, Feed::ClosedRounds granted) {
  std::vector<Round>& ends = granted.ends;
  latest_start_ = std::max(latest_start_, ends.front());
  Own& own = own_[sensor];
  if (own.start) return false;
  own.start = ends.front();
  has_news_ = has_news_ || has_rows_;
  const std::string& name = campus_.sensors[sensor].name;
  // A run that was killed has reached ahead of what it sent, and this one has fenced it.
  if (const auto earlier = earlier_.stretches.find(name); earlier != earlier_.stretches.end()) {
    for (Stretch& stretch : earlier->second) {
      if (std::cmp_less(timeline_.round_of(stretch.last - timeline_.leeway), ends.back())) continue;
      const Micros open = timeline_.origin + static_cast<Micros>(ends.back()) * timeline_.interval;
      stretch.last = std::min(stretch.last, std::max(open - 1, own.latest_of_earlier.value_or(open - 1)));
    }
    std::erase_if(earlier->second, [](const Stretch& stretch) { return stretch.last < stretch.first; });
  }
  RoundRange closed = closed_earlier(name);
  if (const Round start = *own.start; closed.end < start) {
    // A killed run has recorded only its first rounds. Nobody else can have begun in those.
    const bool is_last_feed_own = granted.last_feed_begun_by < closed.end;
    if (is_last_feed_own || granted.passed_below < start) {
      // The next grant will no longer show this, even if this run sends nothing.
      has_news_ = has_news_ || !closed.empty();
      closed = {is_last_feed_own ? closed.first : granted.passed_below, start};
    }
  }
  own.closed_before = closed;
  std::erase_if(ends, [&](Round end) { return end == 0 || (closed.first < end && end <= closed.end); });
  own.doubted_rounds = std::move(ends);
  return true;
}

RoundRange PastLeeways::closed_earlier(const std::string& name) const {
  return earlier_.closed && earlier_.closed->contains(name) ? earlier_.closed->at(name) : RoundRange();
}

bool PastLeeways::has_grant(SensorId sensor) const { return own_.contains(sensor) && own_.at(sensor).start; }

std::span<const Round> PastLeeways::doubted_rounds(SensorId sensor) const {
  return own_.at(sensor).doubted_rounds;
}

// One write past the starts lets the next run tell that the last leases were this directory's.
void PastLeeways::note_settled(Round below) {
  if (has_rows_ && end_ <= latest_start_ && below > latest_start_) has_news_ = true;
  end_ = std::max(end_, below);
}

void PastLeeways::add_stretches(Record& record, const std::string& name, const Own& own) const {
  const auto earlier = earlier_.stretches.find(name);
  std::vector<Stretch>& all = record.stretches[name] =
      earlier == earlier_.stretches.end() ? std::vector<Stretch>() : earlier->second;
  for (Stretch next : own.stretches) {
    if (!all.empty() && all.back().leeway == next.leeway) {
      next = {std::min(all.back().first, next.first), std::max(all.back().last, next.last), next.leeway};
      all.pop_back();
    }
    all.push_back(next);
  }
  if (all.size() > max_stretches) all.erase(all.begin(), all.end() - max_stretches);
}

void PastLeeways::add_closed_rounds(Record& record, const std::string& name, const Own& own) const {
  if (!own.start || (!has_rows_ && closed_earlier(name).empty())) return;
  RoundRange closed = own.closed_before;
  if (end_ > *own.start) {
    const bool goes_on = closed.first <= *own.start && *own.start <= closed.end;
    closed = {goes_on ? closed.first : *own.start, end_};
  }
  if (!record.closed) record.closed.emplace();
  if (closed.empty()) {
    record.closed->erase(name);
  } else {
    (*record.closed)[name] = closed;
  }
}

void PastLeeways::save() try {
  if (!std::exchange(has_news_, false)) return;
  std::filesystem::create_directories(file_.parent_path());
  // Other runs may be sending other sensors.
  const Descriptor lock(::open(file_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  ::flock(lock.get(), LOCK_EX);
  Record record = read(file_);
  for (const auto& [sensor, own] : own_) {
    add_stretches(record, campus_.sensors[sensor].name, own);
    add_closed_rounds(record, campus_.sensors[sensor].name, own);
  }
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, record);
  replace_file(file_, as_text(bytes), Sync::yes);
} catch (const std::runtime_error& error) {
  if (has_movable_rows_ && !std::exchange(has_noted_failure_, true))
    Report::note(fmt::format("{}; if these rows are sent again, give --leeway {}", error.what(),
                             static_cast<double>(timeline_.leeway) / second));
}

void PastLeeways::finish(Round end) {
  for (auto& [sensor, own] : own_) {
    if (!own.stretches.empty()) own.stretches.back().last = own.latest;
  }
  has_news_ = has_rows_;
  end_ = std::max(end_, end);
  save();
}

}  // namespace grove::send
