#include "clients/devices/bacnet/broadcaster.h"

#include <fmt/format.h>

namespace grove::bacnet {
namespace {

constexpr Micros registration_lifetime = 60 * second;
// A BBMD that restarts forgets its foreign devices, and does not say so.
constexpr Micros renewal_period = 10 * second;

}  // namespace

Broadcaster::Broadcaster(Client& client, std::vector<Audience> audiences, Warn warn)
    : client_(client),
      audiences_(std::move(audiences)),
      warn_(std::move(warn)),
      renewal_(client.agenda(), [this] { register_all(); }) {
  for (const auto& [reach, address] : audiences_) {
    if (reach == Reach::bbmd) bbmds_.emplace(address, Bbmd{});
  }
  if (!bbmds_.empty()) register_all();
}

void Broadcaster::ask_who_is(InstanceRange devices) {
  for (const auto& [reach, address] : audiences_)
    client_.send(address, broadcast_frame(reach, who_is_message(devices)));
}

void Broadcaster::on_link_result(IpAddress source, std::uint16_t code) {
  const auto bbmd = bbmds_.find(source);
  if (bbmd == bbmds_.end()) return;
  if (code != 0)
    return note_failure(source, fmt::format("refuses this foreign device, with code {:#x}", code));
  bbmd->second = {};
}

void Broadcaster::register_all() {
  for (auto& [address, bbmd] : bbmds_) {
    if (std::exchange(bbmd.owes_answer, true)) note_failure(address, "does not answer");
    client_.send(address, registration_frame(registration_lifetime));
  }
  renewal_.set(client_.now() + renewal_period);
}

void Broadcaster::note_failure(IpAddress bbmd, const std::string& cause) {
  if (!std::exchange(bbmds_.at(bbmd).is_failing, true))
    warn_(fmt::format("the BBMD {} {}", spelling_of(bbmd), cause));
}

}  // namespace grove::bacnet
