#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace grove::admin {

// The "options" of a campus's gateway, and what ties them to one machine.
class GatewayOptions {
 public:
  explicit GatewayOptions(const std::vector<std::string>& words);

  std::vector<std::string> words() const;
  bool has(std::string_view name) const;
  std::vector<std::string> values(std::string_view name) const;

  // Each of these gives the first option of its kind with its value, or nothing.
  std::optional<std::string> file() const;
  std::optional<std::string> local_broker() const;
  std::optional<std::string> broker_at(std::string_view host) const;
  // One that only writers on the same machine can reach.
  std::optional<std::string> local_writes() const;
  // One that listens on an address that is neither every machine's nor one of these.
  std::optional<std::string> address_beyond(const std::vector<std::string_view>& hosts) const;

  // Brokers on loopback or on this machine do not count.
  bool has_input_beyond(std::string_view host) const;

  // On which its inputs listen.
  std::vector<std::uint16_t> ports() const;
  // It listens on `host` where it would on another of `hosts`.
  GatewayOptions moved_to(std::string_view host, const std::vector<std::string_view>& hosts) const;
  GatewayOptions without_inputs() const;
  GatewayOptions without(std::string_view name) const;
  GatewayOptions only(std::string_view name) const;
  GatewayOptions with_port(std::string_view name, std::uint16_t port) const;
  // It reads the brokers that are on loopback at this machine.
  GatewayOptions with_local_brokers_at(std::string_view host) const;

 private:
  struct Option {
    std::string name;
    std::vector<std::string> values;
    bool is_joined = false;  // As in --name=value.
  };

  template <class Test>
  std::optional<std::string> first(Test test) const;

  std::vector<Option> options_;
};

}  // namespace grove::admin
