#include <fmt/format.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cctype>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "base/errors.h"
#include "model/campus/bacnet_point.h"
#include "model/campus/campus_file.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"
#include "model/campus/lookup.h"
#include "model/campus/modbus_point.h"
#include "model/campus/names.h"
#include "model/campus/numbering.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

// The entry that a message is about.
struct Subject {
  std::string_view kind;
  std::string_view name;

  [[noreturn]] void fail(std::string_view cause) const {
    throw UserError(fmt::format("{} {}: {}", kind, shown(name), cause));
  }

  void check_text(std::string_view text, std::string_view what) const {
    if (text.size() > max_text_bytes) fail(fmt::format("{} is longer than {} bytes", what, max_text_bytes));
    if (std::ranges::any_of(text, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
      fail(fmt::format("{} holds a control character", what));
    }
  }

  void check_name() const {
    check_text(name, "the name");
    if (name.empty()) fail("the name is empty");
    if (name.starts_with(' ') || name.ends_with(' ')) fail("the name starts or ends with a space");
  }

  // These names also name folders, certificates and command-line arguments.
  void check_node_name() const {
    check_name();
    if (name.size() > max_node_name_bytes)
      fail(fmt::format("the name is longer than {} bytes", max_node_name_bytes));
    const auto is_letter = [](unsigned char byte) {
      return byte >= 0x80 || byte == '_' || std::isalnum(byte) != 0;
    };
    const auto is_allowed = [&](char byte) {
      return is_letter(byte) || std::string_view(" .-+@#()").find(byte) != std::string_view::npos;
    };
    if (!is_letter(name.front()) || !std::ranges::all_of(name, is_allowed)) {
      fail(
          "the name must start with a letter or a digit, and hold only letters, digits, spaces and _ . - + @ "
          "# ( )");
    }
  }

  void check_tags(const Tags& tags) const {
    if (tags.size() > max_tags) fail(fmt::format("it has more than {} tags", max_tags));
    for (const auto& [tag, value] : tags) {
      check_text(tag, "a tag's name");
      check_text(value, "a tag's value");
    }
  }

  void check_rate(double mbps) const {
    if (!(mbps >= min_mbps && mbps <= max_mbps)) {
      fail(fmt::format("\"mbps\" is {}, but must be from {:f} to {:.0f}", mbps, min_mbps, max_mbps));
    }
  }
};

std::shared_ptr<const Calibration> checked(const Calibration& calibration, const Metric& metric,
                                           const Subject& subject) {
  if (calibration == Calibration{}) return nullptr;
  subject.check_text(calibration.unit, "the unit");
  if (calibration.scale.units == 0) subject.fail("\"scale\" must not be 0");
  if (!calibration.unit.empty() && !is_convertible(calibration.unit, metric.unit)) {
    subject.fail(fmt::format("its unit {} cannot be converted to {}, the unit of the metric {}",
                             shown(calibration.unit), shown(metric.unit), shown(metric.name)));
  }
  return std::make_shared<const Calibration>(calibration);
}

class CampusBuilder {
 public:
  explicit CampusBuilder(const CampusFile& file) : file_(file), connected_(file.relays.size() + 1) {}

  Campus build() && {
    check_sizes();
    add_settings();
    for (const auto& metric : file_.metrics) add_metric(metric);
    add_node({"collector", file_.collector});
    for (const std::string& relay : file_.relays) add_node({"relay", relay});
    for (const auto& link : file_.links) add_link(link);
    for (const auto& segment : file_.segments) add_segment(segment);
    add_gateways();
    check_sensor_names_differ();
    count_sensors_in_service(campus_);
    return std::move(campus_);
  }

 private:
  // By metric, a segment's last entry and its sensor. The next mostly differs in nothing but its name.
  using Likenesses = std::map<std::string_view, std::pair<const CampusFile::SensorEntry*, Sensor>>;

  static constexpr SeriesId own_series = std::numeric_limits<SeriesId>::max();

  void check_sizes() {
    std::size_t sensors = 0;
    for (const auto& segment : file_.segments) {
      for (const auto& sensor : segment.sensors) sensors += sensor.count.value_or(1);
    }
    require_at_most(sensors, max_sensors, "sensors");
    require_at_most(file_.relays.size(), max_relays, "relays");
    require_at_most(file_.links.size(), max_links, "links");
    require_at_most(file_.segments.size(), max_segments, "segments");
    require_at_most(file_.metrics.size(), max_metrics, "metrics");
    require_at_most(file_.group_by.size(), max_tags, "tags in \"group_by\"");
    if (sensors == 0) throw UserError("the campus has no sensors: \"segments\" must list at least one");
    campus_.sensors.reserve(sensors);
  }

  void add_keeping(const Subject& subject) {
    campus_.retention = file_.retention.value_or(0);
    campus_.minute_retention = file_.minute_retention.value_or(0);
    campus_.hour_retention = file_.hour_retention.value_or(0);
    const auto outlasts = [](Micros finer, Micros coarser) {
      return coarser != 0 && (finer == 0 || finer > coarser);
    };
    if (outlasts(campus_.retention, campus_.minute_retention))
      subject.fail(R"("minute_retention_s" needs a "retention_s" that is no longer)");
    if (outlasts(campus_.minute_retention, campus_.hour_retention))
      subject.fail(R"("hour_retention_s" needs a "minute_retention_s" that is no longer)");
    campus_.backup_folder = file_.backup_folder;
    if (file_.backup_folder.empty()) return;
    subject.check_text(file_.backup_folder, R"("backup_folder")");
    if (!file_.backup_folder.starts_with('/'))
      subject.fail(R"("backup_folder" must be a path that starts with /)");
  }

  void add_settings() {
    const Subject subject{"campus", file_.name};
    subject.check_text(file_.name, "the name");
    campus_.name = file_.name;
    campus_.grace = file_.grace.value_or(campus_.grace);
    campus_.round_period = file_.round_period.value_or(campus_.round_period);
    campus_.outage = file_.outage.value_or(default_outage(campus_.grace));
    add_keeping(subject);
    campus_.origin = file_.origin;
    for (const std::string& tag : file_.group_by) campus_.group_by.push_back(forms_.first(tag));
    campus_.addresses = file_.addresses;
    if (campus_.grace <= 0) subject.fail("\"grace_s\" must be above 0");
    if (campus_.round_period < min_round_period || campus_.round_period > max_round_period) {
      subject.fail("\"round_ms\" must be from 1 to 3600000, which is an hour");
    }
    for (const std::string& tag : campus_.group_by) {
      if (std::ranges::count(campus_.group_by, tag) > 1)
        subject.fail(fmt::format("\"group_by\" has {} twice", shown(tag)));
    }
  }

  void add_gateways() {
    require_at_most(file_.gateways.size(), max_segments, "gateways");
    std::set<std::string_view> names;
    for (const GatewayEntry& gateway : file_.gateways) {
      const Subject subject{"gateway", gateway.name};
      subject.check_node_name();
      if (!names.insert(gateway.name).second) subject.fail("another gateway has that name");
      if (gateway.segments.empty()) subject.fail("\"segments\" must list at least one");
      for (const std::string& segment : gateway.segments) subject.check_text(segment, "a segment");
      if (gateway.hosts.size() > max_gateway_hosts)
        subject.fail(fmt::format("\"hosts\" may list at most {}", max_gateway_hosts));
      for (const std::string& host : gateway.hosts) {
        subject.check_text(host, "a host");
        if (std::ranges::count(gateway.hosts, host) > 1)
          subject.fail(fmt::format("\"hosts\" has {} twice", shown(host)));
      }
      for (const std::string& option : gateway.options) subject.check_text(option, "an option");
    }
    campus_.gateways = file_.gateways;
  }

  void add_metric(const CampusFile::MetricEntry& entry) {
    const Subject subject{"metric", entry.name};
    subject.check_name();
    subject.check_text(entry.unit, "the unit");
    if (!metrics_.emplace(normalized(entry.name), metrics_.size()).second) subject.fail("duplicate name");
    if (entry.error_codes.size() > max_error_codes) {
      subject.fail(fmt::format("it has more than {} error codes", max_error_codes));
    }
    try {
      const std::uint64_t steps = count_steps(entry.min, entry.max, entry.resolution);
      campus_.metrics.push_back({entry.name, entry.unit, entry.min, entry.resolution, steps,
                                 entry.error_codes, entry.max, entry.has_extremes, entry.bands,
                                 band_edges_of(entry.bands, entry.min, entry.resolution, steps), entry.kind,
                                 entry.per_sensor});
    } catch (const UserError& error) {
      subject.fail(error.what());
    }
  }

  void add_node(const Subject& subject) {
    subject.check_node_name();
    const auto [entry, added] = nodes_.emplace(subject.name, nodes_.size());
    if (!added)
      subject.fail(entry->second == collector_node ? "duplicate name: the collector has it"
                                                   : "duplicate name");
    campus_.nodes.push_back({std::string(subject.name)});
  }

  NodeId node_named(const std::string& name, const Subject& subject) const {
    const auto node = nodes_.find(name);
    if (node == nodes_.end())
      subject.fail(fmt::format("unknown relay {}: it is not in \"relays\"", shown(name)));
    return node->second;
  }

  void add_link(const CampusFile::LinkEntry& entry) {
    const std::string name = entry.a + " - " + entry.b;
    const Subject subject{"link", name};
    const Link link{node_named(entry.a, subject), node_named(entry.b, subject), entry.mbps};
    subject.check_rate(link.mbps);
    if (link.a == link.b) subject.fail("it joins a node to itself");
    if (!joined_.insert(std::minmax(link.a, link.b)).second) {
      subject.fail("duplicate link: at most one joins a pair of nodes, and it carries both directions");
    }
    connected_.union_set(link.a, link.b);
    campus_.links.push_back(link);
  }

  void add_segment(const CampusFile::SegmentEntry& entry) {
    const Subject subject{"segment", entry.name};
    subject.check_node_name();
    subject.check_rate(entry.mbps);
    subject.check_tags(entry.tags);
    if (!segment_names_.insert(entry.name).second) subject.fail("duplicate name");
    if (entry.relays.empty())
      subject.fail("\"relays\" is empty, so its sensors have no path to the collector");
    Segment segment{entry.name, {}, entry.mbps, forms_.first(entry.tags), {}};
    std::set<NodeId> listed;
    for (const std::string& name : entry.relays) {
      const NodeId relay = node_named(name, subject);
      if (relay == collector_node) subject.fail(fmt::format("{} is the collector, not a relay", shown(name)));
      if (!listed.insert(relay).second) subject.fail(fmt::format("it lists relay {} twice", shown(name)));
      segment.relays.push_back(relay);
    }
    if (!entry.sensors.empty() &&
        connected_.find_set(segment.relays[0]) != connected_.find_set(collector_node)) {
      subject.fail(
          fmt::format("sensor {} has no path to the collector: no links lead there from its home relay {}",
                      shown(entry.sensors[0].name), shown(entry.relays[0])));
    }
    Likenesses likenesses;
    for (const auto& sensor : entry.sensors) add_sensors(sensor, segment, likenesses);
    campus_.segments.push_back(std::move(segment));
  }

  void add_sensors(const CampusFile::SensorEntry& entry, const Segment& segment, Likenesses& likenesses) {
    Subject{"sensor", entry.name}.check_name();
    auto& [last, sensor] = likenesses[entry.metric];
    if (last == nullptr || last->tags != entry.tags || last->hold != entry.hold || sensor.calibration ||
        entry.calibration != Calibration{})
      sensor = sensor_of(entry, segment);
    last = &entry;
    sensor.name = entry.name;
    if (entry.count) sensor.name += '.';
    const std::size_t first = campus_.sensors.size();
    append_sensors(campus_, sensor, 0, entry.count.value_or(0));
    for (std::size_t id = first; id < campus_.sensors.size() && sensor.series == own_series; ++id)
      campus_.sensors[id].series = series_of_its_own(campus_.sensors[id].name, entry, segment);
  }

  SeriesId series_of_its_own(const std::string& name, const CampusFile::SensorEntry& entry,
                             const Segment& segment) {
    const Subject subject{"sensor", name};
    const MetricId metric = metrics_.at(normalized(entry.metric));
    Tags group = group_of(forms_.first(entry.tags), segment, subject);
    if (campus_.metrics[metric].per_sensor && group.try_emplace(sensor_tag, name).first->second != name) {
      subject.fail(R"(with "per_sensor", the tag "sensor" in "group_by" must be its name: rename that tag)");
    }
    return numbering_.series(metric, group, {name});
  }

  Tags group_of(const Tags& own_tags, const Segment& segment, const Subject& subject) const {
    Tags group;
    for (const std::string& tag : campus_.group_by) {
      const Tags& holder = own_tags.contains(tag) ? own_tags : segment.tags;
      if (!holder.contains(tag)) {
        subject.fail(fmt::format("the \"group_by\" tag {} is missing, from it and from its segment {}",
                                 shown(tag), shown(segment.name)));
      }
      group[tag] = holder.at(tag);
    }
    return group;
  }

  // Without its name, and without its series if that goes by its name.
  Sensor sensor_of(const CampusFile::SensorEntry& entry, const Segment& segment) {
    const Subject subject{"sensor", entry.name};
    subject.check_tags(entry.tags);
    const auto metric = metrics_.find(normalized(entry.metric));
    if (metric == metrics_.end()) {
      subject.fail(fmt::format("unknown metric {}: it is not in \"metrics\"", shown(entry.metric)));
    }
    const Tags own_tags = forms_.first(entry.tags);
    try {
      if (bacnet::point_of(own_tags, segment.tags) && entry.count.value_or(1) > 1)
        throw UserError("each sensor needs its own bacnet_object, so it can have no \"count\"");
      if (modbus_point_of(own_tags, segment.tags) && entry.count.value_or(1) > 1)
        throw UserError("each sensor needs its own modbus_register, so it can have no \"count\"");
    } catch (const UserError& error) {
      subject.fail(error.what());
    }
    return {.series = campus_.metrics[metric->second].has_series_per_sensor()
                          ? own_series
                          : numbering_.series(metric->second, group_of(own_tags, segment, subject), {}),
            .segment = static_cast<SegmentId>(campus_.segments.size()),
            .own_tags = numbering_.tag_set(own_tags),
            .hold = entry.hold.value_or(file_.metrics[metric->second].hold.value_or(0)),
            .calibration = checked(entry.calibration, campus_.metrics[metric->second], subject)};
  }

  void check_sensor_names_differ() const {
    const SensorIndex index(campus_);
    if (!index.first_duplicate()) return;
    const Sensor& later = campus_.sensors[*index.first_duplicate()];
    const Sensor& earlier = campus_.sensors[*index.find(later.name)];
    Subject{"sensor", later.name}.fail(fmt::format("duplicate name, in segment {} and again in segment {}",
                                                   shown(campus_.segments[earlier.segment].name),
                                                   shown(campus_.segments[later.segment].name)));
  }

  const CampusFile& file_;
  Campus campus_;
  Numbering numbering_{campus_};
  std::unordered_map<std::string, MetricId> metrics_;  // By normalized name.
  UnicodeForms forms_;
  std::unordered_map<std::string_view, NodeId> nodes_;
  std::unordered_set<std::string_view> segment_names_;
  std::set<std::pair<NodeId, NodeId>> joined_;
  boost::disjoint_sets_with_storage<> connected_;
};

}  // namespace

Campus build_campus(const CampusFile& file) { return CampusBuilder(file).build(); }

}  // namespace grove
