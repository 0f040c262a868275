#include "admin/provision/gateway_options.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "gateway/payloads/ready_mappings.h"
#include "io/deploy/node_address.h"
#include "model/campus/gateway_hosts.h"

namespace grove::admin {
namespace {

constexpr std::uint16_t bacnet_port = 47808;

constexpr std::array file_options{"--aliases",    "--mapping",          "--mqtt-password-file",
                                  "--mqtt-ca",    "--mqtt-certificate", "--mqtt-key",
                                  "--token-file", "--certificate",      "--key"};
constexpr std::array listening_options{"--influx", "--metrics", "--bacnet"};
// Words before the first option are segments.
constexpr std::array journal_options{"", "--sensors", "--lateness", "--spool-readings", "--copy-address"};

bool is_among(std::string_view word, const auto& words) { return std::ranges::count(words, word) != 0; }

struct Listening {
  std::string_view host;
  std::uint16_t port = 0;
};

Listening listening_of(std::string_view name, std::string_view value) {
  const std::size_t colon = value.rfind(':');
  if (colon == std::string_view::npos && name == "--bacnet") return {value, bacnet_port};
  Listening listening{colon == std::string_view::npos ? "localhost" : host_in(value)};
  std::from_chars(value.data() + (colon + 1), value.data() + value.size(), listening.port);
  return listening;
}

// HOST or HOST:PORT.
std::string_view address_in(std::string_view url) {
  if (const std::size_t scheme = url.find("://"); scheme != std::string_view::npos)
    url.remove_prefix(scheme + 3);
  return url.substr(0, url.find('/'));
}

bool is_local(std::string_view url) { return names_loopback(host_in(address_in(url))); }

bool is_at(std::string_view url, std::string_view host) {
  return name_one_machine(host_in(address_in(url)), host);
}

}  // namespace

GatewayOptions::GatewayOptions(const std::vector<std::string>& words) : options_(1) {
  for (const std::string& word : words) {
    if (!word.starts_with("--")) {
      options_.back().values.push_back(word);
    } else if (const std::size_t sign = word.find('='); sign != std::string::npos) {
      options_.push_back({word.substr(0, sign), {word.substr(sign + 1)}, true});
    } else {
      options_.push_back({word});
    }
  }
}

std::vector<std::string> GatewayOptions::words() const {
  std::vector<std::string> words;
  for (const auto& [name, values, is_joined] : options_) {
    if (!name.empty()) words.push_back(is_joined ? name + '=' + values.front() : name);
    words.insert(words.end(), values.begin() + (is_joined ? 1 : 0), values.end());
  }
  return words;
}

bool GatewayOptions::has(std::string_view name) const {
  return std::ranges::count(options_, name, &Option::name) != 0;
}

std::vector<std::string> GatewayOptions::values(std::string_view name) const {
  const auto found = std::ranges::find(options_, name, &Option::name);
  return found == options_.end() ? std::vector<std::string>() : found->values;
}

template <class Test>
std::optional<std::string> GatewayOptions::first(Test test) const {
  for (const Option& option : options_) {
    for (const std::string& value : option.values) {
      if (test(option.name, value)) return fmt::format("{} {}", option.name, value);
    }
  }
  return std::nullopt;
}

std::optional<std::string> GatewayOptions::file() const {
  return first([](const std::string& name, const std::string& value) {
    return is_among(name, file_options) &&
           !(name == "--mapping" && gateway::ready_mappings().contains(value));
  });
}

std::optional<std::string> GatewayOptions::local_broker() const {
  return first(
      [](const std::string& name, std::string_view url) { return name == "--mqtt" && is_local(url); });
}

std::optional<std::string> GatewayOptions::broker_at(std::string_view host) const {
  return first(
      [&](const std::string& name, std::string_view url) { return name == "--mqtt" && is_at(url, host); });
}

std::optional<std::string> GatewayOptions::local_writes() const {
  return first([](const std::string& name, const std::string& value) {
    return name == "--influx" && names_loopback(listening_of(name, value).host);
  });
}

bool GatewayOptions::has_input_beyond(std::string_view host) const {
  return has("--influx") || has("--bacnet") || has("--modbus") ||
         first([&](const std::string& name, std::string_view url) {
           return name == "--mqtt" && !is_local(url) && !is_at(url, host);
         });
}

std::optional<std::string> GatewayOptions::address_beyond(const std::vector<std::string_view>& hosts) const {
  return first([&](const std::string& name, const std::string& value) {
    if (!is_among(name, listening_options)) return false;
    const std::string_view host = listening_of(name, value).host;
    return !names_loopback(host) && host != "0.0.0.0" && host != "::" && !is_among(host, hosts);
  });
}

std::vector<std::uint16_t> GatewayOptions::ports() const {
  std::vector<std::uint16_t> ports;
  for (const char* name : listening_options) {
    for (const std::string& value : values(name)) ports.push_back(listening_of(name, value).port);
  }
  std::erase(ports, 0);
  return ports;
}

GatewayOptions GatewayOptions::moved_to(std::string_view host,
                                        const std::vector<std::string_view>& hosts) const {
  GatewayOptions moved = *this;
  for (Option& option : moved.options_) {
    if (!is_among(option.name, listening_options)) continue;
    for (std::string& value : option.values) {
      const Listening stated = listening_of(option.name, value);
      if (stated.host != host && is_among(stated.host, hosts))
        value = address_text({std::string(host), stated.port});
    }
  }
  return moved;
}

GatewayOptions GatewayOptions::without_inputs() const {
  GatewayOptions rest = *this;
  std::erase_if(rest.options_, [](const Option& option) { return !is_among(option.name, journal_options); });
  return rest;
}

GatewayOptions GatewayOptions::without(std::string_view name) const {
  GatewayOptions rest = *this;
  std::erase_if(rest.options_, [&](const Option& option) { return option.name == name; });
  return rest;
}

GatewayOptions GatewayOptions::only(std::string_view name) const {
  GatewayOptions rest = *this;
  std::erase_if(rest.options_, [&](const Option& option) { return option.name != name; });
  return rest;
}

GatewayOptions GatewayOptions::with_port(std::string_view name, std::uint16_t port) const {
  GatewayOptions moved = *this;
  for (Option& option : moved.options_) {
    if (option.name != name) continue;
    for (std::string& value : option.values)
      value = fmt::format("{}{}", value.substr(0, value.rfind(':') + 1), port);
  }
  return moved;
}

GatewayOptions GatewayOptions::with_local_brokers_at(std::string_view host) const {
  const std::string in_url =
      host.find(':') == std::string_view::npos ? std::string(host) : fmt::format("[{}]", host);
  GatewayOptions moved = *this;
  for (Option& option : moved.options_) {
    if (option.name != "--mqtt") continue;
    for (std::string& url : option.values) {
      if (!is_local(url)) continue;
      const std::string_view address = address_in(url);
      url.replace(address.data() - url.data(), host_in(address).size() + (address.starts_with('[') ? 2 : 0),
                  in_url);
    }
  }
  return moved;
}

}  // namespace grove::admin
