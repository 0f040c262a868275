#include "store/memory_folder.h"

#include <atomic>

namespace grove::store {

class MemoryFolder::Input : public InputFile {
 public:
  Input(const MemoryFolder& folder, std::shared_ptr<Inode> inode)
      : folder_(folder), inode_(std::move(inode)) {}

  std::uint64_t size() const override { return inode_->bytes.size(); }
  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) const override {
    const ByteView rest = ByteView(inode_->bytes).subspan(std::min(offset, size()));
    const std::size_t count = std::min(rest.size(), into.size());
    std::copy_n(rest.begin(), count, into.begin());
    std::atomic_ref(folder_.bytes_read) += count;
    return count;
  }

 private:
  const MemoryFolder& folder_;
  std::shared_ptr<Inode> inode_;
};

class MemoryFolder::Output : public OutputFile {
 public:
  Output(MemoryFolder& folder, std::shared_ptr<Inode> inode) : folder_(folder), inode_(std::move(inode)) {}

  void append(ByteView bytes) override {
    folder_.step([&] { ByteWriter(inode_->bytes).raw(bytes); });
    folder_.bytes_written += bytes.size();
  }
  void sync() override {
    const bool had_lost_writes = std::exchange(inode_->lost_writes, true);
    folder_.step([] {});
    inode_->lost_writes = had_lost_writes;
    if (!had_lost_writes) inode_->synced = inode_->bytes.size();
  }

 private:
  MemoryFolder& folder_;
  std::shared_ptr<Inode> inode_;
};

bool MemoryFolder::try_step(const std::function<void()>& effect) {
  before_step();
  const std::uint64_t number = steps_++;
  const bool fails = fault_ == Fault::killed ? number >= failing_step_ : number == failing_step_;
  if (!fails || fault_ == Fault::done_but_failed) effect();
  return !fails;
}

void MemoryFolder::step(const std::function<void()>& effect) {
  if (!try_step(effect)) throw UserError("the disk failed");
}

void MemoryFolder::apply(const Rename& rename, Names& names) {
  names.erase(rename.from);
  if (!rename.to.empty()) names[rename.to] = rename.inode;
}

void MemoryFolder::change(const Rename& rename) {
  apply(rename, names_);
  unsynced_.push_back(rename);
}

std::vector<std::string> MemoryFolder::list() const {
  std::vector<std::string> names;
  names.reserve(names_.size());
  for (const auto& [name, inode] : names_) names.push_back(name);
  return names;
}

std::unique_ptr<InputFile> MemoryFolder::open(const std::string& name) const {
  before_open(name);
  return names_.contains(name) ? std::make_unique<Input>(*this, names_.at(name)) : nullptr;
}

std::unique_ptr<OutputFile> MemoryFolder::create(const std::string& name) {
  const auto inode = std::make_shared<Inode>();
  step([&] { change({"", name, inode}); });
  return std::make_unique<Output>(*this, inode);
}

void MemoryFolder::rename(const std::string& from, const std::string& to) {
  step([&] { change({from, to, names_.at(from)}); });
}

void MemoryFolder::remove(const std::string& name) noexcept {
  try_step([&] { change({name}); });
}

void MemoryFolder::sync() {
  step([&] {
    durable_names_ = names_;
    unsynced_.clear();
  });
}

void MemoryFolder::lose_power(sim::Random& random) {
  for (const Rename& rename : std::exchange(unsynced_, {})) {
    if (random.one_in(2)) apply(rename, durable_names_);
  }
  names_ = durable_names_;
  for (const auto& [name, inode] : names_) {
    const std::size_t size = random.pick({inode->synced, inode->bytes.size()});
    inode->bytes.resize(inode->synced);
    inode->bytes.resize(size);
  }
  restart();
}

std::uint64_t MemoryFolder::size() const {
  std::uint64_t total = 0;
  for (const auto& [name, inode] : names_) total += inode->bytes.size();
  return total;
}

}  // namespace grove::store
