#include <fmt/format.h>
#include <fmt/ranges.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <regex>

#include "cli/bacnet_option.h"
#include "cli/command.h"
#include "gateway/process/gateway.h"
#include "io/deploy/files.h"
#include "io/process/error_log.h"

namespace grove::cli {
namespace {

using gateway::Reported;

struct Options {
  gateway::GatewaySettings gateway;
  gateway::HttpSettings http;
  gateway::MqttSettings mqtt;
  std::string influx_address;
  std::string metrics_address;
  std::string bacnet_address;
  std::string bbmd_address;
  std::optional<std::string> device_pattern;
  std::vector<std::string> mappings;
  std::vector<std::string> broker_urls;
  std::filesystem::path password_file;
  std::optional<double> lateness_s;
  std::optional<Reported> reported;
  bool takes_sparkplug = false;
};

std::uint16_t port_of(const std::string& digits) {
  if (std::stoi(digits) > 65535) throw UserError(fmt::format("{} is not a port", digits));
  return static_cast<std::uint16_t>(std::stoi(digits));
}

gateway::HttpSettings http_settings(Options options) {
  options.http.takes_writes = !options.influx_address.empty();
  const std::string& address = options.http.takes_writes ? options.influx_address : options.metrics_address;
  std::smatch parts;
  if (!std::regex_match(address, parts, std::regex(R"((?:\[?([^/\]]+?)\]?:)?(\d{1,5}))"))) {
    throw UserError(fmt::format("'{}' is not PORT or HOST:PORT", address));
  }
  if (parts[1].matched) options.http.server.host = parts[1];
  options.http.server.port = port_of(parts[2]);
  if (options.device_pattern) options.http.device_pattern.emplace(*options.device_pattern);
  return options.http;
}

gateway::MqttSettings mqtt_settings(Options options, const std::string& url) {
  gateway::BrokerSettings& broker = options.mqtt.broker;
  std::smatch parts;
  if (!std::regex_match(url, parts,
                        std::regex(R"((?:mqtt(s)?://)?(?:\[(.+)\]|([^:/@]+))(?::(\d{1,5}))?/?)"))) {
    throw UserError("--mqtt wants mqtt://HOST[:PORT] or mqtts://HOST[:PORT], with no user or password in it");
  }
  broker.tls = parts[1].matched || !broker.authority.empty() || !broker.certificate.empty();
  broker.host = parts[2].matched ? parts[2] : parts[3];
  broker.port = parts[4].matched ? port_of(parts[4]) : broker.tls ? 8883 : 1883;
  if (!options.password_file.empty()) {
    broker.password = read_text_file(options.password_file);
    broker.password.erase(broker.password.find_last_not_of("\r\n") + 1);
  }
  if (url != options.broker_urls.front()) options.mqtt.verdict_topic.clear();
  return options.mqtt;
}

gateway::BacnetSettings bacnet_settings(const Options& options) {
  gateway::BacnetSettings settings{bacnet_address(options.bacnet_address)};
  if (!options.bbmd_address.empty()) settings.bbmd = bacnet_address(options.bbmd_address);
  return settings;
}

bool names_one_segment(const gateway::SensorChoice& choice) {
  return choice.segments.size() == 1 && choice.segments.front().find_first_of("*?[") == std::string::npos;
}

// A line for each reading suits a trial, but journald would drop most of a building's.
Reported default_reported(const Options& options) {
  const bool is_trial = names_one_segment(options.gateway.choice) && std::getenv("JOURNAL_STREAM") == nullptr;
  return is_trial || !options.mqtt.verdict_topic.empty() ? Reported::all : Reported::none;
}

void run(Options options) {
  gateway::GatewaySettings& settings = options.gateway;
  if (!options.bacnet_address.empty()) settings.bacnet = bacnet_settings(options);
  // Gateways that share a segment differ in their sensors, and need a spool and an MQTT session each.
  std::string name = fmt::format("{}", fmt::join(settings.choice.segments, ","));
  for (const std::string& pattern : settings.choice.sensors) name += "," + pattern;
  if (settings.name.empty()) settings.name = name;
  if (settings.spool_folder.empty())
    settings.spool_folder = settings.deployment / "gateways" / file_name_for(name);
  gateway::BrokerSettings& broker = options.mqtt.broker;
  broker.has_default_client_id = broker.client_id.empty();
  if (broker.has_default_client_id) broker.client_id = std::string(gateway::default_client_id_prefix) + name;
  settings.mappings = gateway::Mappings(options.mappings);
  if (broker.filters.empty()) broker.filters = settings.mappings.topics();
  if (broker.filters.empty()) {
    broker.filters = {fmt::format(
        "grove/{}/#", names_one_segment(settings.choice) ? settings.choice.segments.front() : "+")};
    options.mqtt.topics_name_segments = true;
  }
  settings.mappings.note_subscriptions(broker.filters);
  if (options.takes_sparkplug) broker.filters.push_back(fmt::format("{}#", sparkplug::topic_prefix));
  if (options.lateness_s) settings.intake.lateness = static_cast<Micros>(*options.lateness_s * second);
  settings.intake.reported = options.reported.value_or(default_reported(options));
  for (const std::string& url : options.broker_urls) settings.brokers.push_back(mqtt_settings(options, url));
  if (!(options.influx_address + options.metrics_address).empty()) settings.http = http_settings(options);
  if (!settings.has_input() && !settings.is_reserve)
    throw UserError("a gateway needs an input: give --mqtt, --influx, --modbus or --bacnet");

  // Otherwise each of the HTTP threads keeps the memory of the largest request that it has served.
  ::mallopt(M_ARENA_MAX, 2);
  log_to_standard_error("gateway");
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
  gateway::run_gateway(settings);
}

void add_mqtt_options(CLI::App& command, Options& options) {
  CLI::Option* broker = command
                            .add_option("--mqtt", options.broker_urls,
                                        "Read from this broker: mqtt://HOST[:PORT] or mqtts://...")
                            ->allow_extra_args(false);
  const auto add = [&](const char* name, auto& value, const char* help) {
    return command.add_option(name, value, help)->needs(broker)->group("MQTT");
  };
  gateway::BrokerSettings& settings = options.mqtt.broker;
  add("--topic", settings.filters, "Filters, whose wildcards name the device [grove/SEGMENT/#]");
  add("--verdict-topic", options.mqtt.verdict_topic, "Also publish each verdict here");
  CLI::Option* user = add("--mqtt-user", settings.user, "User name");
  add("--mqtt-password-file", options.password_file, "A file that holds the password")->needs(user);
  add("--mqtt-ca", settings.authority, "Trust this PEM authority, not the system's")
      ->check(CLI::ExistingFile);
  CLI::Option* certificate = add("--mqtt-certificate", settings.certificate, "A PEM client certificate");
  certificate->needs(add("--mqtt-key", settings.key, "Its PEM key")->needs(certificate));
  const auto add_repeats = [&](const char* name, mqtt::RetainedRepeats repeats, const char* help) {
    return command
        .add_flag_callback(
            name, [&settings, repeats] { settings.retained_repeats = repeats; }, help)
        ->needs(broker)
        ->group("MQTT");
  };
  CLI::Option* changes_only = add_repeats("--retained-changes-only", mqtt::RetainedRepeats::none,
                                          "Refuse every retained message that equals its topic's last");
  add_repeats("--retained-repeats", mqtt::RetainedRepeats::all,
              "Count such a message whenever it comes: there is no unannounced bridge")
      ->excludes(changes_only);
  command.add_flag("--sparkplug", options.takes_sparkplug, "Also subscribe to every Sparkplug B group")
      ->needs(broker)
      ->group("MQTT");
  add("--mqtt-client-id", settings.client_id, "Names the session at the broker [grove-SEGMENT]");
}

void add_http_options(CLI::App& command, Options& options) {
  CLI::Option* influx = command.add_option("--influx", options.influx_address,
                                           "Take InfluxDB line protocol, and serve /metrics, on [HOST:]PORT");
  const auto add = [&](const char* name, auto& value, const char* help) {
    return command.add_option(name, value, help)->group("HTTP");
  };
  add("--metrics", options.metrics_address, "Serve only /metrics on [HOST:]PORT")->excludes(influx);
  add("--device", options.device_pattern, "How a line's tags name its device [{sensor}]");
  add("--token-file", options.http.server.read_token_file, "A file that holds the token for every request");
  CLI::Option* certificate =
      add("--certificate", options.http.server.certificate, "PEM certificate, for HTTPS");
  certificate->needs(add("--key", options.http.server.key, "Its PEM key")->needs(certificate));
}

void add_bacnet_options(CLI::App& command, Options& options) {
  CLI::Option* local =
      command.add_option("--bacnet", options.bacnet_address,
                         "Read the sensors that have a bacnet_object, from this local ADDRESS[:PORT]");
  command
      .add_option("--bbmd", options.bbmd_address, "Find and hear other subnets' devices through this BBMD")
      ->needs(local);
}

const Command gateway_command([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  gateway::GatewaySettings& settings = options->gateway;
  CLI::App& command =
      *grove.add_subcommand("gateway", "Feed segments from MQTT, Modbus, BACnet or InfluxDB line protocol");
  command.add_option("segment", settings.choice.segments, "Segments' names, or patterns such as 'b07-*'")
      ->required();
  command.add_option("--dir", settings.deployment, "The deployment's directory")->required();
  command.add_option("--sensors", settings.choice.sensors, "Only the sensors that match, such as 'f1-t.*'");
  command.add_option("--aliases", settings.aliases_file, "A CSV file with the columns name and sensor");
  command
      .add_option("--mapping", options->mappings,
                  "How to read messages: a JSON file, zigbee2mqtt, tasmota, shelly, ttn or home-assistant")
      ->allow_extra_args(false);
  command
      .add_option("--lateness", options->lateness_s, "Seconds that a round stays open after its end [300]")
      ->check(CLI::Range(0.0, 366 * 86'400.0));
  command.add_option("--spool", settings.spool_folder, "The spool's folder [DIR/gateways/SEGMENT]");
  command.add_option("--name", settings.name,
                     "Gateways with one name keep copies of each other's readings [its segments]");
  command.add_option("--copy-address", settings.copy_address,
                     "[HOST:]PORT, where it listens for those [any free port]");
  command.add_flag("--reserve", settings.is_reserve,
                   "Serve only while no other host can. It needs no input to keep a copy");
  command.add_flag("--lacks-inputs", settings.lacks_some_inputs,
                   "Some senders reach only the other host, so rounds stay open while that is away");
  command.add_flag("--moved-spool", settings.spool_was_moved,
                   "The spool is a copy whose original is out of use");
  command
      .add_option("--spool-readings", settings.intake.max_spooled_readings,
                  "Push back at this many undelivered readings [no limit]")
      ->check(CLI::Range(1, 50'000'000));
  command
      .add_option_function<std::size_t>(
          "--spool-mib", [&settings](std::size_t mib) { settings.intake.max_spooled_bytes = mib << 20; },
          "Push back once undelivered readings take this much memory [512]")
      ->check(CLI::Range(1, 1 << 20));
  const std::map<std::string, Reported> reported = {
      {"all", Reported::all}, {"refused", Reported::refused}, {"none", Reported::none}};
  command
      .add_option_function<std::string>(
          "--verdicts",
          [options, reported](const std::string& name) { options->reported = reported.at(name); },
          "Which verdicts to report, as JSON lines [all for one segment, unless under systemd]")
      ->check(CLI::IsMember(reported));
  command.add_flag("--modbus", settings.polls_modbus, "Poll the sensors that have a modbus_register");
  add_bacnet_options(command, *options);
  add_mqtt_options(command, *options);
  add_http_options(command, *options);
  command.footer(
      "Example:\n  grove gateway f1-bus --dir run --mqtt mqtt://localhost --influx 8086\n"
      "  mosquitto_pub -q 1 -t grove/f1-bus/lobby-rh -m 41.5\n"
      "  curl http://127.0.0.1:8086/write --data-binary 'air,sensor=lobby-rh value=41.5'");
  command.callback([options] { run(*options); });
});

}  // namespace
}  // namespace grove::cli
