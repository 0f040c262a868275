#include "store/folder.h"

#include <fmt/format.h>

#include <atomic>

#include "io/storage/file.h"

namespace grove::store {
namespace {

namespace fs = std::filesystem;
using storage::File;

constexpr std::size_t write_bytes = 256 << 10;
// The disk then works while the next bytes are made or arrive.
constexpr std::size_t write_out_bytes = 2 << 20;
// The log shares the disk, and its syncs must not queue behind a whole block.
constexpr std::size_t sync_bytes = 32 << 20;

void require(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (error) throw UserError(fmt::format("cannot {} {}: {}", action, path.string(), error.message()));
}

class DiskFile : public InputFile, public OutputFile {
 public:
  DiskFile(const fs::path& path, File::Mode mode) : file_(path, mode) {}

  std::uint64_t size() const override { return file_.size(); }
  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) const override {
    return file_.read_at(offset, into);
  }
  bool read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const override {
    return file_.read_without_waiting(offset, into);
  }
  void start_reading(std::uint64_t offset, std::uint64_t size) const override {
    file_.start_reading(offset, size);
  }
  void append(ByteView bytes) override {
    file_.write_at(end_, bytes);
    end_ += bytes.size();
    if (end_ - written_out_ < write_out_bytes) return;
    file_.start_writing_out(written_out_, end_ - written_out_);
    written_out_ = end_;
  }
  void sync() override { file_.sync(); }

 private:
  File file_;
  std::uint64_t end_ = 0;
  std::uint64_t written_out_ = 0;
};

class DiskFolder : public Folder {
 public:
  explicit DiskFolder(fs::path path) : path_(std::move(path)) {}

  std::vector<std::string> list() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (const auto& file : fs::directory_iterator(path_, error)) names.push_back(file.path().filename());
    require(error, "list", path_);
    return names;
  }
  std::uint64_t free_bytes() const override {
    std::error_code error;
    const fs::space_info space = fs::space(path_, error);
    require(error, "measure", path_);
    return space.available;
  }
  std::unique_ptr<InputFile> open(const std::string& name) const override {
    // Asked twice, since the writer may make or remove the file at any moment.
    const auto is_missing = [&] {
      std::error_code error;
      return !fs::exists(path_ / name, error) && !error;
    };
    if (is_missing()) return nullptr;
    try {
      return std::make_unique<DiskFile>(path_ / name, File::Mode::read);
    } catch (const UserError&) {
      if (!is_missing()) throw;
      return nullptr;
    }
  }
  std::unique_ptr<OutputFile> create(const std::string& name) override {
    std::error_code error;
    fs::remove(path_ / name, error);
    require(error, "replace", path_ / name);
    return std::make_unique<DiskFile>(path_ / name, File::Mode::create_or_update);
  }
  void rename(const std::string& from, const std::string& to) override {
    std::error_code error;
    fs::rename(path_ / from, path_ / to, error);
    require(error, "rename", path_ / from);
  }
  void remove(const std::string& name) noexcept override {
    std::error_code ignored;
    fs::remove(path_ / name, ignored);
  }
  void sync() override { storage::sync_folder(path_); }

 private:
  fs::path path_;
};

std::string draft_name() {
  static std::atomic<std::uint64_t> drafts = 0;
  return fmt::format("{}{}", ++drafts, Draft::extension);
}

}  // namespace

std::unique_ptr<Folder> disk_folder(fs::path path) { return std::make_unique<DiskFolder>(std::move(path)); }

std::unique_ptr<Folder> make_disk_folder(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  require(error, "make", path);
  storage::sync_folder(path / "..");
  return disk_folder(path);
}

Draft::Draft(Folder& folder) : folder_(folder), name_(draft_name()), file_(folder.create(name_)) {}

Draft::~Draft() {
  if (file_) folder_.remove(name_);
}

void Draft::append(ByteView bytes) {
  if (buffer_.empty() && bytes.size() >= write_bytes) {
    file_->append(bytes);
    unsynced_bytes_ += bytes.size();
  } else {
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
    if (buffer_.size() >= write_bytes) write_buffer();
  }
  if (unsynced_bytes_ < sync_bytes) return;
  file_->sync();
  unsynced_bytes_ = 0;
}

void Draft::write_buffer() {
  file_->append(buffer_);
  unsynced_bytes_ += buffer_.size();
  buffer_.clear();
}

void Draft::publish(const std::string& name) {
  write_buffer();
  file_->sync();
  folder_.rename(name_, name);
  file_.reset();
}

}  // namespace grove::store
