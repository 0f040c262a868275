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
      earlier_(read()),
      widest_(jitter_of(timeline.interval)) {
  for (const auto& [sensor, stretches] : earlier_) {
    for (const Stretch& stretch : stretches) widest_ = std::max(widest_, stretch.leeway);
  }
}

PastLeeways::Record PastLeeways::read() const try {
  if (!std::filesystem::exists(file_)) return {};
  const std::string text = read_text_file(file_);
  ByteReader in(as_bytes(text));
  return decoded<Record>(in);
} catch (const std::runtime_error& error) {
  Report::note(fmt::format("earlier runs' leeways are unknown, since {} cannot be read: {}", file_.string(),
                           error.what()));
  return {};
}

bool PastLeeways::may_move(Micros time) const {
  return timeline_.interval - phase_of(time, timeline_.origin, timeline_.interval) <=
         std::max(widest_, timeline_.leeway);
}

const PastLeeways::Stretch* PastLeeways::earlier_stretch(const Entry& row) const {
  const auto found = earlier_.find(campus_.sensors[row.sensor].name);
  if (found == earlier_.end()) return nullptr;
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
  if (earlier_stretch(row) != nullptr) return;
  has_movable_rows_ = has_movable_rows_ || may_move(row.moment);
  auto& [stretches, latest] = own_[row.sensor];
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

void PastLeeways::save() try {
  if (!std::exchange(has_news_, false)) return;
  std::filesystem::create_directories(file_.parent_path());
  // Other runs may be sending other sensors.
  const Descriptor lock(::open(file_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  ::flock(lock.get(), LOCK_EX);
  Record record = read();
  for (const auto& [sensor, own] : own_) {
    const std::string& name = campus_.sensors[sensor].name;
    const auto earlier = earlier_.find(name);
    std::vector<Stretch>& all = record[name] =
        earlier == earlier_.end() ? std::vector<Stretch>() : earlier->second;
    for (Stretch next : own.stretches) {
      if (!all.empty() && all.back().leeway == next.leeway) {
        next = {std::min(all.back().first, next.first), std::max(all.back().last, next.last), next.leeway};
        all.pop_back();
      }
      all.push_back(next);
    }
    if (all.size() > max_stretches) all.erase(all.begin(), all.end() - max_stretches);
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

void PastLeeways::finish() {
  for (auto& [sensor, own] : own_) own.stretches.back().last = own.latest;
  has_news_ = !own_.empty();
  save();
}

}  // namespace grove::send
