#include "io/deploy/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/errors.h"
#include "io/net/descriptor.h"

namespace grove {
namespace {

constexpr std::size_t max_file_bytes = std::size_t{1} << 30;

void require(bool succeeded, std::string_view action, const std::filesystem::path& file) {
  if (!succeeded)
    throw UserError(fmt::format("cannot {} {}: {}", action, file.string(), std::strerror(errno)));
}

}  // namespace

std::string read_text_file(const std::filesystem::path& file) {
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  require(in.get() >= 0, "read", file);
  std::string text;
  struct stat status{};
  if (::fstat(in.get(), &status) == 0) text.reserve(std::min<std::size_t>(status.st_size, max_file_bytes));
  std::array<char, 16384> buffer;
  while (const ssize_t size = ::read(in.get(), buffer.data(), buffer.size())) {
    require(size > 0, "read", file);
    text.append(buffer.data(), size);
    if (text.size() > max_file_bytes) throw UserError(fmt::format("{} is larger than 1 GiB", file.string()));
  }
  return text;
}

std::string read_first_line(const std::filesystem::path& file) {
  const std::string text = read_text_file(file);
  return text.substr(0, text.find('\n'));
}

bool replace_file(const std::filesystem::path& file, std::string_view text, Sync sync) {
  const auto sync_if_asked = [&](const std::filesystem::path& path) {
    if (sync == Sync::no) return;
    const Descriptor opened(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    require(::fsync(opened.get()) == 0, "sync", path);
  };
  if (std::filesystem::exists(file) && file_size(file) == text.size() && read_text_file(file) == text) {
    // The call that wrote it may have failed or ended before that.
    sync_if_asked(file);
    sync_if_asked(file.parent_path());
    return false;
  }
  std::filesystem::create_directories(file.parent_path());
  const std::string draft = file.string() + ".new";
  const Descriptor out(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  require(out.get() >= 0, "write", file);
  while (!text.empty()) {
    const ssize_t size = ::write(out.get(), text.data(), text.size());
    require(size > 0, "write", file);
    text.remove_prefix(size);
  }
  require(sync == Sync::no || ::fsync(out.get()) == 0, "sync", file);
  std::filesystem::rename(draft, file);
  sync_if_asked(file.parent_path());
  return true;
}

std::string file_name_for(std::string_view name) {
  std::string safe;
  for (const unsigned char byte : name) {
    const bool plain = byte < 0x80 && (std::isalnum(byte) != 0 || std::strchr("_.-~", byte) != nullptr);
    if (plain && byte != 0 && !(byte == '.' && safe.empty())) {
      safe += static_cast<char>(byte);
    } else {
      safe += fmt::format("%{:02X}", byte);
    }
  }
  return safe;
}

}  // namespace grove
