#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <variant>

#include "base/bytes.h"

struct sqlite3;
struct sqlite3_stmt;

namespace grove::sqlite {

// The file could not be used, as on a full disk. A damaged file throws MalformedInput instead.
class Failure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using Value = std::variant<std::uint64_t, ByteView>;

// The rows of one statement. It must not outlive its connection or the bytes bound to it.
class Rows {
 public:
  bool next();
  std::uint64_t number(int column) const;  // 0 for NULL.
  ByteView bytes(int column) const;        // Valid until next().

 private:
  friend class Connection;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, nullptr};
};

// For one thread at a time.
class Connection {
 public:
  explicit Connection(const std::filesystem::path& file);

  Rows query(const char* sql, std::initializer_list<Value> values = {});
  void run(const char* sql, std::initializer_list<Value> values = {});

  template <class Work>
  void transaction(Work work) {
    run("BEGIN");
    try {
      work();
      run("COMMIT");
    } catch (...) {
      roll_back();
      throw;
    }
  }

 private:
  void roll_back() noexcept;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace grove::sqlite
