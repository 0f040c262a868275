#include "admin/bundle/install.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <pwd.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <thread>

#include "base/assert.h"
#include "base/errors.h"
#include "io/deploy/deployment.h"
#include "io/deploy/files.h"
#include "io/http/server_certificate.h"
#include "io/process/tool.h"
#include "io/storage/file.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;
using Names = std::vector<std::string>;

// As in the package's units.
constexpr const char* state_folder = "/var/lib/grove";
constexpr const char* settings_folder = "/etc/grove";
// Below the units' pause before a restart, so that one that has failed is seen waiting.
constexpr std::chrono::milliseconds time_to_fail{700};

// A record's only file, with a line for each token that an install has taken from the machine's replicas.
constexpr const char* revoked_tokens = "revoked-tokens";

// The bundles that this machine has, without their files. There is one for each of its addresses.
fs::path records_folder() { return fs::path(settings_folder) / "installed"; }

std::string systemctl(Names words, const Names& units) {
  if (units.empty()) return "";
  words.insert(words.begin(), "systemctl");
  words.insert(words.end(), units.begin(), units.end());
  return run_tools({{std::move(words)}}).front();
}

bool is_active(const std::string& unit) {
  return systemctl({"show", "--value", "--property=ActiveState"}, {unit}) == "active\n";
}

// While it lives, the process acts as the user that the nodes run as, in a folder that it has given to them.
class AsGroveUser {
 public:
  AsGroveUser() {
    const passwd* user = ::getpwnam("grove");
    if (user == nullptr) throw UserError("there is no user grove: install Grove's package first");
    fs::create_directories(state_folder);
    if (::chown(state_folder, user->pw_uid, user->pw_gid) != 0 || ::setegid(user->pw_gid) != 0 ||
        ::seteuid(user->pw_uid) != 0) {
      throw UserError(fmt::format("cannot act as the user grove: {}", std::strerror(errno)));
    }
  }
  ~AsGroveUser() {
    const bool is_root_again = ::seteuid(0) == 0 && ::setegid(0) == 0;
    GROVE_ASSERT(is_root_again);
  }
};

std::size_t write_files(const Bundle& bundle) {
  const AsGroveUser user;
  std::size_t written = 0;
  for (const auto& [path, content] : bundle.files) {
    const fs::path file = fs::path(state_folder) / path;
    written += replace_file(file, content, Sync::yes) ? 1 : 0;
  }
  return written;
}

Names words_of(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \r\n"), absl::SkipEmpty());
}

bool is_replicas_token_file(const fs::path& path) {
  return *path.begin() == "replicas" && path.extension() == ".token";
}

// An old copy of the deployment's directory has old tokens, and gives its bundles the campus's new version.
void require_no_revoked_token(const Bundle& bundle) {
  for (const fs::path& record : fs::directory_iterator(records_folder())) {
    if (record.extension() != ".json") continue;
    const Names revoked = words_of(read_bundle(record).files[revoked_tokens]);
    for (const auto& [path, content] : bundle.files) {
      if (!is_replicas_token_file(path)) continue;
      const Names tokens = words_of(content);
      if (std::ranges::find_first_of(tokens, revoked) == tokens.end()) continue;
      throw UserError(fmt::format(
          "this bundle would bring back a token that was revoked here. In its directory, run `grove rotate "
          "--token {}` and `grove revoke`. If you mean to go back, remove {}",
          fs::path(path).stem().string(), record.string()));
    }
  }
}

// The lines of those that the machine's replicas accept now, and would not with this bundle.
std::string tokens_revoked_by(const Bundle& bundle) {
  const AsGroveUser user;
  std::string lines;
  for (const auto& [path, content] : bundle.files) {
    const fs::path file = fs::path(state_folder) / path;
    if (!is_replicas_token_file(path) || !fs::exists(file)) continue;
    for (const std::string& token : words_of(read_text_file(file))) {
      if (std::ranges::count(words_of(content), token) == 0) lines += token + '\n';
    }
  }
  return lines;
}

// A replica serves these whenever it has them.
std::size_t remove_site_certificates(const Bundle& bundle) {
  const AsGroveUser user;
  std::size_t removed = 0;
  for (const Unit& unit : bundle.units) {
    if (unit.program != "collector") continue;
    for (const char* name : {site_certificate_name, site_key_name}) {
      const fs::path path = fs::path("replicas") / unit.instance / name;
      if (bundle.files.contains(path) || !fs::remove(state_folder / path)) continue;
      storage::sync_folder(state_folder / path.parent_path());
      ++removed;
    }
  }
  return removed;
}

// Up to 0.7.0 a gateway's machine got the token that reads everything. One that the operator puts there later
// stays.
bool remove_former_read_token(const Bundle& bundle) {
  const AsGroveUser user;
  const Deployment machine(state_folder);
  return bundle.has_site_token() && !fs::exists(machine.dir() / site_token_path) &&
         fs::remove(machine.read_token_file());
}

std::string in_quotes(const std::string& text) {
  return fmt::format("\"{}\"", absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}));
}

// systemd takes quotes off twice: as it reads the file, and as it splits the variable into words.
void write_arguments(const Unit& gateway) {
  Names words;
  std::ranges::transform(gateway.arguments, std::back_inserter(words), in_quotes);
  replace_file(fs::path(settings_folder) / fmt::format("gateway-{}.conf", gateway.instance),
               fmt::format("ARGUMENTS={}\n", in_quotes(fmt::to_string(fmt::join(words, " ")))), Sync::yes);
}

// A machine that has got a new address keeps the units that its new bundle has.
std::set<std::string> units_to_keep(const Bundle& bundle) {
  std::set<std::string> names;
  const auto keep = [&](const Bundle& one) {
    for (const Unit& unit : one.units) names.insert(unit.name());
  };
  keep(bundle);
  for (const fs::path& record : fs::directory_iterator(records_folder())) {
    if (record.extension() != ".json") continue;
    if (const Bundle other = read_bundle(record); other.host != bundle.host) keep(other);
  }
  return names;
}

// Or the record of an address that is gone would keep them for ever.
void take_units_from_other_records(const Bundle& bundle) {
  for (const fs::path& record : std::set<fs::path>(fs::directory_iterator(records_folder()), {})) {
    if (record.extension() != ".json") continue;
    Bundle other = read_bundle(record);
    const auto is_taken = [&](const Unit& unit) {
      return std::ranges::count(bundle.units, unit.name(), &Unit::name) != 0;
    };
    if (other.host != bundle.host && std::erase_if(other.units, is_taken) != 0) write_bundle(record, other);
  }
}

bool is_reserve(const Unit& gateway) { return std::ranges::count(gateway.arguments, "--reserve") > 0; }

// Two bundles of one campus may take this machine, under two names, for both hosts of a gateway. The one
// that is no reserve then keeps the unit. Returns what the operator must hear, or "".
std::string settle_shared_gateways(Bundle& bundle) {
  std::string complaint;
  for (const fs::path& record : fs::directory_iterator(records_folder())) {
    if (record.extension() != ".json") continue;
    const Bundle other = read_bundle(record);
    if (other.host == bundle.host || other.campus_version != bundle.campus_version) continue;
    for (const Unit& unit : other.units) {
      const auto own = std::ranges::find(bundle.units, unit.name(), &Unit::name);
      if (unit.program != "gateway" || own == bundle.units.end()) continue;
      complaint = fmt::format(
          "gateway {} has one copy of its readings, since its hosts {} and {} are both this machine. The "
          "rest is "
          "installed. Give the machine one name in the campus, and apply that",
          unit.instance, other.host, bundle.host);
      if (is_reserve(*own)) bundle.units.erase(own);
    }
  }
  return complaint;
}

fs::path dismissal_of(const Unit& gateway) {
  return Deployment(state_folder).dismissal_mark(gateway.instance);
}

void dismiss(const Unit& gateway) {
  const AsGroveUser user;
  replace_file(dismissal_of(gateway), "", Sync::yes);
}

void take_back_dismissal(const Unit& gateway) {
  const AsGroveUser user;
  if (fs::remove(dismissal_of(gateway))) storage::sync_folder(dismissal_of(gateway).parent_path());
}

std::string backup_timer(const Unit& replica) {
  return fmt::format("grove-backup@{}.timer", replica.instance);
}

fs::path backup_settings(const Unit& replica) {
  return fs::path(settings_folder) / fmt::format("backup-{}.conf", replica.instance);
}

// These two return whether that is a change.
bool start_backups(const Unit& replica, const std::string& folder) {
  if (!fs::exists(folder)) run_tools({{{"install", "-d", "--owner=grove", "--mode=700", "--", folder}}});
  if (const AsGroveUser user; ::eaccess(folder.c_str(), W_OK | X_OK) != 0)
    throw UserError(
        fmt::format("the user grove cannot write backups to {}: {}", folder, std::strerror(errno)));
  const bool is_new =
      replace_file(backup_settings(replica), fmt::format("FOLDER={}\n", in_quotes(folder)), Sync::yes);
  systemctl({"enable", "--now"}, {backup_timer(replica)});
  return is_new;
}

bool end_backups(const Unit& replica) {
  if (!fs::exists(backup_settings(replica))) return false;
  systemctl({"disable", "--now"}, {backup_timer(replica)});
  return fs::remove(backup_settings(replica));
}

void set_backup_timers(const Bundle& bundle, Names& changes) {
  for (const Unit& unit : bundle.units) {
    if (unit.program != "collector") continue;
    const auto folder = bundle.files.find(backup_folder_file(unit.instance));
    const bool has_folder = folder != bundle.files.end();
    if (has_folder ? start_backups(unit, folder->second) : end_backups(unit))
      changes.push_back(backup_timer(unit) + (has_folder ? " set" : " stopped"));
  }
}

std::string end_unit(const Unit& unit) {
  if (unit.program == "collector") end_backups(unit);
  // Stopped, it would keep its lease and the readings that it has acknowledged.
  const bool hands_over = unit.program == "gateway" && is_active(unit.name());
  if (unit.program == "gateway") dismiss(unit);
  // It may need new keys for that.
  if (hands_over) systemctl({"reload"}, {unit.name()});
  systemctl(hands_over ? Names{"kill", "--signal=USR1"} : Names{"stop"}, {unit.name()});
  systemctl({"disable"}, {unit.name()});
  return unit.name() + (hands_over ? " delivers its spool and ends" : " stopped");
}

void require_running(const Names& units) {
  std::this_thread::sleep_for(time_to_fail);
  const auto failed = std::ranges::find_if_not(units, is_active);
  if (failed == units.end()) return;
  throw UserError(fmt::format(
      "{} is installed but does not stay up. Its log ends:\n{}", *failed,
      run_tools({{{"journalctl", "--quiet", "--output=cat", "--lines=8", "--unit", *failed}}}).front()));
}

}  // namespace

Names install_bundle(Bundle bundle, Restart restart) {
  if (::geteuid() != 0) throw UserError("installing a bundle needs root");
  if (!fs::exists("/run/systemd/system"))
    throw UserError("systemd does not run on this machine: start each node from its folder instead");
  fs::create_directories(records_folder());
  const Descriptor lock(::open(records_folder().c_str(), O_RDONLY | O_CLOEXEC));
  if (::flock(lock.get(), LOCK_EX) != 0)
    throw UserError(fmt::format("cannot lock {}: {}", records_folder().string(), std::strerror(errno)));
  const fs::path record = records_folder() / (file_name_for(bundle.host) + ".json");
  Bundle earlier = fs::exists(record) ? read_bundle(record) : Bundle{.host = bundle.host};
  if (bundle.campus_version < earlier.campus_version) {
    throw UserError(fmt::format(
        "this bundle is from version {} of the campus and its keys, and the machine has version {}. If you "
        "mean to go back, remove {}",
        bundle.campus_version, earlier.campus_version, record.string()));
  }
  require_no_revoked_token(bundle);
  if (const std::string revoked = tokens_revoked_by(bundle); !revoked.empty()) {
    earlier.files[revoked_tokens] += revoked;
    write_bundle(record, earlier);  // Before the only other trace of them is overwritten.
  }

  const std::string complaint = settle_shared_gateways(bundle);
  Names changes;
  // A gateway that used it may be too old to read a slice.
  const bool had_read_token = remove_former_read_token(bundle);
  if (had_read_token)
    changes.emplace_back(
        "the read token is removed. Copies of it work until `grove rotate --token read` and `grove revoke`");
  if (const std::size_t written = write_files(bundle))
    changes.push_back(fmt::format("{} file{} written", written, written == 1 ? "" : "s"));
  if (const std::size_t removed = remove_site_certificates(bundle))
    changes.push_back(fmt::format("{} files removed", removed));
  const std::set<std::string> kept = units_to_keep(bundle);
  for (const Unit& unit : earlier.units) {
    if (!kept.contains(unit.name())) changes.push_back(end_unit(unit));
  }

  Names all;
  Names to_restart;
  Names to_reload;
  Names to_free_ports;  // Two units may swap theirs.
  for (const Unit& unit : bundle.units) {
    if (unit.program == "gateway") {
      write_arguments(unit);
      take_back_dismissal(unit);
    }
    const std::string& name = all.emplace_back(unit.name());
    const bool runs = is_active(name);
    const bool is_same = std::ranges::find(earlier.units, unit) != earlier.units.end();
    // Even if no file has changed now, an interrupted install may have changed one.
    const bool reloads =
        runs && is_same && restart == Restart::if_needed && !(had_read_token && unit.program == "gateway");
    (reloads ? to_reload : to_restart).push_back(name);
    if (runs && !is_same && unit.program != "gateway") to_free_ports.push_back(name);
    if (!reloads) changes.push_back(name + (runs ? " restarted" : " started"));
  }
  systemctl({"enable"}, all);
  systemctl({"reload"}, to_reload);
  systemctl({"stop"}, to_free_ports);
  systemctl({"restart"}, to_restart);
  write_bundle(record, {bundle.host, bundle.campus_version, bundle.units, earlier.files});
  take_units_from_other_records(bundle);
  set_backup_timers(bundle, changes);
  ::syncfs(Descriptor(::open(settings_folder, O_RDONLY | O_CLOEXEC)).get());
  require_running(all);
  if (!complaint.empty()) throw UserError(complaint);
  return changes;
}

}  // namespace grove::admin
