#pragma once

#include <functional>
#include <map>
#include <utility>

#include "sim/network.h"
#include "store/folder.h"

namespace grove::store {

// A folder that promises no more than POSIX does. For one thread.
class MemoryFolder : public Folder {
 public:
  enum class Fault : std::uint8_t {
    refused,          // The step fails, and does nothing.
    done_but_failed,  // It takes effect, and reports a failure. A file's sync loses its data for good.
    killed,           // It and all later steps do nothing, until restart().
  };

  std::vector<std::string> list() const override;
  std::uint64_t free_bytes() const override { return room; }
  std::unique_ptr<InputFile> open(const std::string& name) const override;
  std::unique_ptr<OutputFile> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) noexcept override;
  void sync() override;

  // A step is any call that changes something.
  std::uint64_t steps() const { return steps_; }
  void fail_step(std::uint64_t step, Fault fault) {
    std::tie(failing_step_, fault_) = std::pair(step, fault);
  }
  void restart() { failing_step_ = no_step; }
  // Keeps any of the changes of names since the last sync, and spoils the bytes that are not synced.
  void lose_power(sim::Random& random);

  Bytes& content(const std::string& name) { return names_.at(name)->bytes; }
  std::uint64_t size() const;

  std::uint64_t room = 1 << 30;
  std::uint64_t bytes_written = 0;
  mutable std::uint64_t bytes_read = 0;
  // These run before a file is opened and before a step, as another process or thread might.
  std::function<void(const std::string&)> before_open = [](const std::string&) {};
  std::function<void()> before_step = [] {};

 private:
  static constexpr std::uint64_t no_step = ~std::uint64_t{0};

  struct Inode {
    Bytes bytes;
    std::size_t synced = 0;
    bool lost_writes = false;
  };
  struct Rename {
    std::string from;  // Empty for a new file.
    std::string to;    // Empty for a removal.
    std::shared_ptr<Inode> inode;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  class Input;
  class Output;

  static void apply(const Rename& rename, Names& names);
  void change(const Rename& rename);
  // False if the step fails.
  bool try_step(const std::function<void()>& effect);
  void step(const std::function<void()>& effect);

  Names names_;
  Names durable_names_;
  std::vector<Rename> unsynced_;
  std::uint64_t steps_ = 0;
  std::uint64_t failing_step_ = no_step;
  Fault fault_ = Fault::refused;
};

}  // namespace grove::store
