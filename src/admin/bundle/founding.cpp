#include "admin/bundle/founding.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "admin/bundle/bundle.h"
#include "admin/bundle/rollout.h"
#include "io/deploy/files.h"
#include "io/net/descriptor.h"
#include "io/storage/disk_log.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

fs::path founded_mark(const Deployment& deployment) { return deployment.dir() / "founded"; }

bool may_have_marks(const Deployment& deployment) {
  return fs::exists(deployment.bundles_folder()) && !is_founded(deployment);
}

bool is_mark(const std::pair<const std::string, std::string>& file) {
  return fs::path(file.first).filename() == founder_mark;
}

std::set<fs::path> marked_bundles(const Deployment& deployment) {
  std::set<fs::path> files(fs::directory_iterator(deployment.bundles_folder()), {});
  std::erase_if(files, [](const fs::path& file) {
    // An empty one was not synced before the power failed.
    return file.extension() != bundle_extension || fs::is_empty(file) ||
           std::ranges::none_of(read_bundle(file).files, is_mark);
  });
  return files;
}

// The command may run under sudo.
void give_to_owner_of(const fs::path& folder, const fs::path& file) {
  struct stat owner{};
  if (::geteuid() == 0 && ::stat(folder.c_str(), &owner) == 0 &&
      ::lchown(file.c_str(), owner.st_uid, owner.st_gid) != 0)
    throw UserError(fmt::format("cannot give {} back to its owner", file.string()));
}

}  // namespace

bool is_founded(const Deployment& deployment) { return fs::exists(founded_mark(deployment)); }

void note_founded(const Deployment& deployment) {
  if (!may_have_marks(deployment)) return;
  for (unsigned number = 1; number <= deployment.replica_count(); ++number) {
    const fs::path data_dir = deployment.folder({Peer::Role::replica, std::to_string(number)}) / "data";
    if (fs::remove(data_dir / founder_mark)) storage::sync_folder(data_dir);
  }
  for (const fs::path& file : marked_bundles(deployment)) {
    Bundle bundle = read_bundle(file);
    std::erase_if(bundle.files, is_mark);
    write_bundle(file, bundle, Sync::yes);
    give_to_owner_of(deployment.bundles_folder(), file);
  }
  // Last, so that an interrupted call is repeated.
  replace_file(founded_mark(deployment), "", Sync::yes);
  give_to_owner_of(deployment.dir(), founded_mark(deployment));
}

void try_to_note_founded(const Deployment& deployment) try {
  if (!may_have_marks(deployment)) return;
  const Descriptor lock(::open(deployment.dir().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) note_founded(deployment);
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "grove: the bundles in {} would still let new machines begin an empty log: {}\n",
             deployment.dir().string(), error.what());
}

bool has_installed_founders(const Deployment& deployment) {
  if (!may_have_marks(deployment)) return false;
  const std::set<fs::path> files = marked_bundles(deployment);
  return !files.empty() && std::ranges::none_of(files, is_due);
}

}  // namespace grove::admin
