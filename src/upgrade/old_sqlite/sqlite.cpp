#include "upgrade/old_sqlite/sqlite.h"

#include <isa-l/crc.h>
#include <sqlite3.h>

#include "upgrade/old_sqlite/checked_pages.h"

namespace grove::old::sqlite {

std::uint32_t checksum_of(ByteView bytes) {
  return crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
}

std::uint64_t Row::number(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement, column));
}

ByteView Row::checked_body() const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement, 0));
  const ByteView body{data, static_cast<std::size_t>(sqlite3_column_bytes(statement, 0))};
  if (checksum_of(body) == number(1)) return body;
  throw MalformedInput(std::string(sqlite3_db_filename(sqlite3_db_handle(statement), "main")) +
                       " is damaged");
}

Database::Database(std::filesystem::path file) : file_(std::move(file)), database_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(file_.c_str(), &opened, SQLITE_OPEN_READWRITE, checking_layer());
  database_.reset(opened);
  check(code);
}

int Database::check(int code) const {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) throw MalformedInput(file_.string() + " is damaged");
  throw UserError("cannot read " + file_.string() + ": " + sqlite3_errstr(code));
}

void Database::for_each_row(const std::string& sql, const std::function<void(const Row&)>& visit) const {
  Row row;
  check(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &row.statement, nullptr));
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> owner(row.statement, sqlite3_finalize);
  while (check(sqlite3_step(row.statement)) == SQLITE_ROW) visit(row);
}

std::uint64_t Database::number(const std::string& sql) const {
  std::uint64_t found = 0;
  for_each_row(sql, [&](const Row& row) { found = row.number(0); });
  return found;
}

}  // namespace grove::old::sqlite
