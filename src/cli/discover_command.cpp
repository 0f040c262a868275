#include <regex>

#include "admin/discover/discover.h"
#include "admin/discover/found_points.h"
#include "cli/bacnet_option.h"
#include "cli/command.h"
#include "io/deploy/files.h"

namespace grove::cli {
namespace {

using bacnet::FoundDevice;
using bacnet::ObjectId;
using bacnet::Reach;

struct Options {
  std::vector<std::string> targets;
  std::vector<std::string> bbmds;
  std::string local = "0.0.0.0:47808";
  std::pair<std::uint32_t, std::uint32_t> devices{0, ObjectId::any_instance};
  std::string relay = "building";
  std::filesystem::path output = "points.csv";
};

bacnet::Audience audience_of(const std::string& target) {
  if (target.find('/') == std::string::npos) return {Reach::host, bacnet_address(target)};
  std::smatch parts;
  if (!std::regex_match(target, parts, std::regex(R"(([\d.]{7,15})/([89]|[12]\d|30)(:\d{1,5})?)")))
    throw UserError(fmt::format("{} is not a subnet from /8 to /30, such as 10.1.0.0/24", shown(target)));
  bacnet::IpAddress broadcast = bacnet_address(parts.str(1) + parts.str(3));
  broadcast.host |= UINT32_MAX >> std::stoi(parts[2]);
  return {Reach::subnet, broadcast};
}

DiscoverOptions checked(const Options& options) {
  DiscoverOptions search{bacnet_address(options.local), {}, {options.devices.first, options.devices.second}};
  for (const std::string& target : options.targets) search.audiences.push_back(audience_of(target));
  for (const std::string& bbmd : options.bbmds)
    search.audiences.push_back({Reach::bbmd, bacnet_address(bbmd)});
  if (search.audiences.empty()) throw UserError("say where to look: give a subnet, an address or --bbmd");
  if (search.range.lowest > search.range.highest) throw UserError("--devices wants the lower number first");
  if (exists(options.output))
    throw UserError(fmt::format("{} exists, and may hold your edits: give another file with -o",
                                options.output.string()));
  return search;
}

void say(const std::string& line) { fmt::print(stderr, "grove: {}\n", line); }

// Returns whether there is any.
bool tell_troubles(const std::vector<FoundDevice>& devices) {
  bool has_trouble = false;
  for (const FoundDevice& device : devices) {
    if (device.trouble.empty()) continue;
    say(fmt::format("points of {} are missing: {}", describe(device.address), device.trouble));
    has_trouble = true;
  }
  return has_trouble;
}

void run(const Options& options) {
  const std::vector<FoundDevice> devices = discover(checked(options), say);
  const bool has_trouble = tell_troubles(devices);
  if (std::ranges::all_of(devices, [](const FoundDevice& device) { return device.objects.empty(); }))
    throw UserError(
        "no points were found. Check the port and the firewall. Another subnet needs --bbmd, or its devices' "
        "addresses");
  replace_file(absolute(options.output), point_list_of(devices, options.relay));
  say(fmt::format("wrote {}", options.output.string()));
  if (has_trouble) throw CLI::RuntimeError(1);
}

const Command command([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App& app =
      *grove.add_subcommand("discover", "Find BACnet/IP devices, and write a point list of their objects");
  app.add_option(
      "where", options->targets,
      "Subnets such as 10.1.0.0/24, or addresses of devices and routers, each with an optional :PORT");
  app.add_option("--bbmd", options->bbmds, "Also look wherever this BBMD sends broadcasts")
      ->allow_extra_args(false);
  app.add_option("--bacnet", options->local, "Ask from this local ADDRESS[:PORT]")->capture_default_str();
  app.add_option("--devices", options->devices, "Only the devices with these numbers, as in 1000-1999")
      ->delimiter('-')
      ->check(CLI::Range(0U, ObjectId::any_instance).description(""))
      ->type_name("LOW-HIGH");
  app.add_option("--relay", options->relay, "The relay to name in each row")->capture_default_str();
  app.add_option("-o,--output", options->output, "The point list, which must not exist yet [points.csv]");
  app.footer("Example:\n  grove discover 10.1.0.0/24 --relay b1 -o points.csv");
  app.callback([options] { run(*options); });
});

}  // namespace
}  // namespace grove::cli
