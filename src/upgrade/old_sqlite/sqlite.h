#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/bytes.h"

struct sqlite3;
struct sqlite3_stmt;

namespace grove::old::sqlite {

std::uint32_t checksum_of(ByteView bytes);

struct Row {
  sqlite3_stmt* statement = nullptr;

  std::uint64_t number(int column) const;  // 0 for NULL.
  // Column 0, if column 1 is its checksum.
  ByteView checked_body() const;
};

// Reads a file, after rolling back any unfinished transaction. Failures throw UserError.
class Database {
 public:
  explicit Database(std::filesystem::path file);

  void for_each_row(const std::string& sql, const std::function<void(const Row&)>& visit) const;
  // The first column of the last row, or 0.
  std::uint64_t number(const std::string& sql) const;

 private:
  int check(int code) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace grove::old::sqlite
