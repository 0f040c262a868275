#include <fmt/format.h>

#include "clients/client/client_state.h"

namespace grove {
namespace {

constexpr Micros edit_look_gap = 250 * millisecond;

Micros deadline_after(std::chrono::microseconds timeout) {
  const Micros now = EventLoop::now();
  return now + std::clamp<Micros>(timeout.count(), 0, never - now);
}

}  // namespace

Client::State::State(const std::filesystem::path& directory)
    : deployment(directory), campus(deployment.campus()), sensors(campus) {
  for (const Metric& metric : campus.metrics) parsers.emplace_back(&all_parsers.emplace_back(metric));
}

void Client::State::follow_edit() {
  const Micros now = EventLoop::now();
  if (now < next_look) return;
  next_look = now + edit_look_gap;
  const std::optional<Campus> edited = watch.edited();
  for (MetricId id = 0; edited && id < std::min(campus.metrics.size(), edited->metrics.size()); ++id) {
    const Metric& metric = edited->metrics[id];
    if (!has_same_steps(metric, campus.metrics[id]) || metric.error_codes == campus.metrics[id].error_codes)
      continue;
    campus.metrics[id].error_codes = metric.error_codes;
    parsers[id].store(&all_parsers.emplace_back(metric), std::memory_order_release);
  }
}

void Client::State::take_campus(Campus edited) {
  campus = std::move(edited);
  sensors = SensorIndex(campus);
  while (parsers.size() < campus.metrics.size())
    parsers.emplace_back(&all_parsers.emplace_back(campus.metrics[parsers.size()]));
}

Client::Client(const std::filesystem::path& directory) : state_(std::make_unique<State>(directory)) {}

Client::~Client() = default;

std::vector<std::string> Client::segments() const {
  std::vector<std::string> names;
  for (const Segment& segment : state_->campus.segments) {
    if (!segment.relays.empty()) names.push_back(segment.name);
  }
  return names;
}

std::vector<std::string> Client::sensors(std::string_view segment) const {
  const Campus& campus = state_->campus;
  const std::optional<SegmentId> found = find_segment(campus, segment);
  if (!found) throw UserError(fmt::format("the campus has no segment \"{}\"", segment));
  std::vector<std::string> names;
  for (const SensorId sensor : campus.segments[*found].sensors) names.push_back(campus.sensors[sensor].name);
  return names;
}

std::optional<std::string> Client::segment_of(std::string_view sensor) const {
  const std::optional<SensorId> found = state_->sensors.find(sensor);
  if (!found) return std::nullopt;
  return state_->campus.segments[state_->campus.sensors[*found].segment].name;
}

std::vector<std::string> Client::bands(std::string_view sensor) const {
  const std::optional<SensorId> found = state_->sensors.find(sensor);
  if (!found) throw UserError(fmt::format("the campus has no sensor \"{}\"", sensor));
  std::vector<std::string> edges;
  for (const Decimal edge : state_->campus.metric_of(*found).bands) edges.push_back(to_string(edge));
  return edges;
}

void Client::poll(std::chrono::microseconds timeout) {
  state_->loop.run_once(deadline_after(timeout));
  state_->follow_edit();
}

bool Client::run_until(const std::function<bool()>& done, std::chrono::microseconds timeout) {
  const Micros deadline = deadline_after(timeout);
  while (!done()) {
    state_->loop.run_once(deadline);
    state_->follow_edit();
    if (EventLoop::now() >= deadline) return done();
  }
  return true;
}

void Client::post(std::function<void()> work) { state_->loop.post(std::move(work)); }

void Client::note_refusals(std::string_view sensor, Verdict verdict, std::uint64_t count) {
  if (const std::optional<SensorId> found = state_->sensors.find(sensor))
    state_->refusals.note(state_->campus.sensors[*found], verdict, count);
}

}  // namespace grove
