#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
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

std::uint64_t checksum_of(ByteView bytes);

class Connection;

// The rows of one statement. It must not outlive its connection or the bytes bound to it, and the same
// statement must not be run again meanwhile.
class Rows {
 public:
  bool next();
  std::uint64_t number(int column) const;  // 0 for NULL.
  // Column 0, valid until next(), if column 1 is its checksum. That also shows damage from before the
  // file's pages had checksums.
  ByteView checked_body() const;

 private:
  friend class Connection;
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  Rows(const Connection& connection, sqlite3_stmt* statement);

  const Connection* connection_;
  Statement statement_;
};

// For one thread at a time.
class Connection {
 public:
  // `remedy` tells the operator what to do if the file is damaged.
  Connection(std::filesystem::path file, std::string remedy);

  // Before any other call. From now on the file has checked pages. One that lacks them is rewritten, or left
  // for a later call if there is no room for that.
  void check_pages();

  Rows query(std::string_view sql, std::initializer_list<Value> values = {});
  void run(std::string_view sql, std::initializer_list<Value> values = {});
  // The first column of the first row, or 0.
  std::uint64_t number(std::string_view sql, std::initializer_list<Value> values = {});
  // As of one moment, and synced.
  void copy_to(const std::filesystem::path& file);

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
  friend class Rows;

  void open(bool with_checking_layer);
  void reserve_checksums();
  bool has_checked_pages() const;
  void rewrite_with_checksums();
  int check(int code) const;
  void roll_back() noexcept;

  std::filesystem::path file_;
  std::string remedy_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  std::map<std::string, Rows::Statement, std::less<>> prepared_;
};

}  // namespace grove::sqlite
