#include "results/sqlite.h"

#include <sqlite3.h>

#include <string>

namespace grove::sqlite {
namespace {

int check(int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  const std::string message = std::string("the results index: ") + sqlite3_errstr(code);
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw MalformedInput(message);
  throw Failure(message);
}

}  // namespace

bool Rows::next() { return check(sqlite3_step(statement_.get())) == SQLITE_ROW; }

std::uint64_t Rows::number(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

ByteView Rows::bytes(int column) const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

Connection::Connection(const std::filesystem::path& file) : database_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open(file.c_str(), &opened);
  database_.reset(opened);
  check(code);
}

Rows Connection::query(const char* sql, std::initializer_list<Value> values) {
  sqlite3_stmt* statement = nullptr;
  check(sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr));
  Rows rows;
  rows.statement_ = {statement, sqlite3_finalize};
  int place = 0;
  for (const Value& value : values) {
    if (const auto* bytes = std::get_if<ByteView>(&value)) {
      check(sqlite3_bind_blob64(statement, ++place, bytes->data(), bytes->size(), SQLITE_STATIC));
    } else {
      check(sqlite3_bind_int64(statement, ++place, static_cast<sqlite3_int64>(std::get<0>(value))));
    }
  }
  return rows;
}

void Connection::run(const char* sql, std::initializer_list<Value> values) {
  Rows rows = query(sql, values);
  while (rows.next()) {
  }
}

void Connection::roll_back() noexcept {
  // This fails only if the error has already ended the transaction.
  sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

}  // namespace grove::sqlite
