#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>

namespace grove {

// A file, a pipe or a terminal to read from. Failures throw UserError.
class InputFile {
 public:
  // "-" is standard input.
  explicit InputFile(const std::string& path);
  ~InputFile();
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;

  const std::string& name() const { return name_; }

  // Waits for at least one byte. Returns 0 at the end.
  std::size_t read(std::span<char> into);
  // Whether read() would return at once, waiting up to `timeout` for that.
  bool ready_within(std::chrono::milliseconds timeout) const;

  // Before the first read. If a pipe ends this soon after its first byte, it can be rewound like a file.
  void await_end(std::chrono::milliseconds patience, std::size_t max_bytes);

  bool can_rewind() const { return start_ >= 0 || is_all_ahead_; }
  // Later passes end where this one did, so a file that is still growing reads the same each time.
  void rewind();

 private:
  [[noreturn]] void fail() const;
  bool has_bytes_ahead() const { return is_all_ahead_ || bytes_read_ < ahead_.size(); }
  std::size_t read_descriptor(std::span<char> into);
  bool is_readable_within(std::chrono::milliseconds timeout) const;

  std::string name_;
  int descriptor_;
  bool ended_ = false;  // A terminal reports its end only once.
  std::string ahead_;   // The start of a pipe.
  bool is_all_ahead_ = false;
  std::int64_t start_ = -1;
  std::uint64_t bytes_read_ = 0;
  std::uint64_t length_ = ~std::uint64_t{0};
};

}  // namespace grove
