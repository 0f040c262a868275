#include <fmt/format.h>

#include <csignal>

#include "io/deploy/files.h"
#include "lab/cluster/kernel_links.h"
#include "lab/cluster/lab_state.h"

namespace grove::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_link_faults = 10'000;

void empty_folder(const fs::path& folder) {
  fs::create_directories(folder);
  for (const auto& entry : fs::directory_iterator(folder)) fs::remove_all(entry);
}

void save_disk(const NodeHandle& process, const fs::path& data_dir, const fs::path& copy) {
  const bool resume = !process.paused() && process.pause();
  std::error_code failure;
  fs::remove_all(copy, failure);
  fs::create_directories(copy, failure);
  fs::copy(data_dir, copy, fs::copy_options::recursive, failure);
  if (resume) process.signal(SIGCONT);
  if (!failure) return;
  fs::remove_all(copy);
  throw UserError(fmt::format("cannot copy {}: {}", data_dir.string(), failure.message()));
}

bool heals(const Fault& heal, const Fault& fault) {
  return heal.a.empty() || std::minmax(heal.a, heal.b) == std::minmax(fault.a, fault.b);
}

void add_link_fault(const Layout& layout, const Fault& fault, std::vector<Fault>& in_force) {
  if (fault.kind == Fault::Kind::heal) {
    const std::size_t ended =
        std::erase_if(in_force, [&](const Fault& earlier) { return heals(fault, earlier); });
    if (ended == 0 && !fault.a.empty()) check_link_fault(layout, {Fault::Kind::cut, fault.a, fault.b});
  } else {
    check_link_fault(layout, fault);
    std::erase_if(in_force, [&](const Fault& earlier) {
      return earlier.kind == fault.kind && earlier.a == fault.a && earlier.b == fault.b;
    });
    if (in_force.size() == max_link_faults)
      throw UserError("too many cuts and rates are in force: heal some");
    in_force.push_back(fault);
  }
}

}  // namespace

void Lab::State::inject_on_links(const std::vector<Fault>& faults) const {
  if (!kernel() && faults == std::vector{Fault{Fault::Kind::heal}}) return;
  if (!kernel())
    throw UserError(fmt::format("`{}` needs a lab started with --links kernel", to_string(faults.front())));
  const Descriptor lock = lock_directory(deployment());
  if (!namespaces_exist(layout.names())) throw UserError("the lab is down");
  const std::vector<Fault> before = link_faults();
  std::vector<Fault> after = before;
  for (const Fault& fault : faults) add_link_fault(layout, fault, after);
  change_link_faults(layout, before, after);
  write_link_faults(after);
}

void Lab::inject_together(const std::vector<Fault>& faults) {
  std::vector<Fault> on_links;
  for (const Fault& fault : faults) {
    if (fault.needs_kernel_links()) {
      on_links.push_back(fault);
    } else {
      inject(fault);
    }
  }
  if (!on_links.empty()) state_->inject_on_links(on_links);
}

void Lab::inject(const Fault& fault) {
  if (fault.needs_kernel_links()) return state_->inject_on_links({fault});
  if (fault.kind == Fault::Kind::start) return start(fault.a);
  const NodeProcess& node = state_->find(fault.a);
  const NodeHandle process = state_->handle(node);
  const fs::path saved = deployment().dir() / "saved-disks" / file_name_for(node.name);
  const auto require_running = [&](bool running) {
    if (!running) throw UserError(fmt::format("\"{}\" is not running", node.name));
  };
  switch (fault.kind) {
    case Fault::Kind::kill:
      return require_running(kill_node(process));
    case Fault::Kind::pause:
      return require_running(process.pause());
    case Fault::Kind::resume:
      return require_running(process.signal(SIGCONT));
    case Fault::Kind::save_disk:
      return save_disk(process, node.data_dir, saved);
    case Fault::Kind::restore_disk:
      if (!fs::exists(saved))
        throw UserError(fmt::format("no disk of \"{}\" was saved: use save-disk", node.name));
      [[fallthrough]];
    default:
      kill_node(process);
      empty_folder(node.data_dir);
      if (fault.kind == Fault::Kind::restore_disk)
        fs::copy(saved, node.data_dir, fs::copy_options::recursive);
  }
}

}  // namespace grove::lab
