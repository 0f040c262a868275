#include "admin/discover/found_points.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "io/tabular/cell_text.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

using bacnet::FoundDevice;
using bacnet::FoundObject;
using Kind = bacnet::ObjectId::Kind;

constexpr std::size_t max_name_bytes = 90;  // Two of them and their numbers fit a sensor's name.
constexpr std::string_view header =
    "sensor,device,point,metric,unit,min,max,resolution,relay,"
    "bacnet_host,bacnet_network,bacnet_mac,bacnet_device,bacnet_object,bacnet_poll_s,bacnet_cov\n";
// A trunk carries some tens of points a second, and has its own work to do.
constexpr std::string_view routed_poll_s = "60";
constexpr std::string_view direct_poll_s = "10";

struct MetricCells {
  std::string name;
  std::string_view min = "-1000000000";
  std::string_view max = "1000000000";
  std::string_view resolution = "0.001";
};

MetricCells metric_of(const FoundObject& object) {
  if (object.id.kind() == Kind::binary) return {"binary", "0", "1", "1"};
  if (object.id.kind() == Kind::multi_state) return {"state", "0", "65535", "1"};
  if (object.unit.empty()) return {"number"};
  if (object.unit.starts_with('%'))
    return {object.unit == "%" ? "percent" : "humidity", "-1000", "1000", "0.01"};
  const std::string symbol = absl::StrReplaceAll(object.unit, {{"/", "-per-"}});
  const Unit* const unit = find_unit(object.unit);
  if (unit == nullptr) return {symbol};
  const std::string_view quantity = unit->quantity.substr(0, unit->quantity.find(','));
  const std::string name = absl::StrReplaceAll(fmt::format("{}-{}", quantity, symbol), {{" ", "-"}});
  if (quantity == "temperature") return {name, "-500", "2000", "0.01"};
  if (quantity == "energy" || quantity == "volume") return {name, "-1000000000000", "1000000000000"};
  return {name};
}

// Its words with hyphens between them, so that it needs no quotes in a command, a pattern or a spreadsheet.
std::string plain_name(std::string_view given) {
  std::string name;
  for (const unsigned char byte : given) {
    if (name.size() >= max_name_bytes && (byte & 0xc0) != 0x80) break;
    if (absl::ascii_isalnum(byte) || byte == '_' || byte >= 0x80) {
      name += static_cast<char>(byte);
    } else if (!name.ends_with(' ')) {
      name += ' ';
    }
  }
  return absl::StrReplaceAll(std::string(trimmed(name)), {{" ", "-"}});
}

// Names that are missing or shared get their owner's id, after a mark that no plain name has.
template <class Found>
std::vector<std::string> distinct_names(std::span<const Found> all, const auto& id_of) {
  std::vector<std::string> names;
  std::map<std::string, int> counts;
  for (const Found& one : all) {
    const std::string name = plain_name(one.name);
    ++counts[folded(names.emplace_back(name.empty() ? plain_name(id_of(one)) : name))];
  }
  for (std::size_t place = 0; place < all.size(); ++place) {
    if (counts[folded(names[place])] > 1) names[place] += "--" + plain_name(id_of(all[place]));
  }
  return names;
}

void add_rows(const FoundDevice& device, const std::string& device_name, std::string_view relay,
              std::string& list) {
  const auto names = distinct_names<FoundObject>(
      device.objects, [](const FoundObject& object) { return spelling_of(object.id); });
  const auto& [ip, network, mac] = device.address;
  const std::string place =
      fmt::format("{},{},{},{},{}", csv_cell(relay), spelling_of(ip),
                  network == 0 ? "" : std::to_string(network), bacnet::spelling_of_mac(mac), device.instance);
  for (std::size_t index = 0; index < names.size(); ++index) {
    const FoundObject& object = device.objects[index];
    const auto [metric, min, max, resolution] = metric_of(object);
    list += fmt::format("{0}.{1},{0},{1},", device_name, names[index]);
    list += fmt::format("{},{},{},{},{},{},{},{},no\n", metric, object.unit, min, max, resolution, place,
                        spelling_of(object.id), network == 0 ? direct_poll_s : routed_poll_s);
  }
}

}  // namespace

std::string point_list_of(std::span<const FoundDevice> devices, std::string_view relay) {
  std::map<std::uint32_t, int> counts;
  for (const FoundDevice& device : devices) ++counts[device.instance];
  const auto names = distinct_names(devices, [&](const FoundDevice& device) {
    return fmt::format("device {} {}", device.instance,
                       counts[device.instance] > 1 ? describe(device.address) : "");
  });
  std::string list(header);
  for (std::size_t index = 0; index < devices.size(); ++index)
    add_rows(devices[index], names[index], relay, list);
  return list;
}

}  // namespace grove
