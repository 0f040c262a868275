#include "results/sqlite.h"

#include <isa-l/crc.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include "io/storage/file.h"
#include "results/checked_pages.h"

namespace grove::sqlite {
namespace {

// How long a file's writer and a backup of it wait for each other.
constexpr int busy_timeout_ms = 10'000;

// SQLite lets everyone read a new file. Those that it later makes beside it get the file's own mode.
void keep_private(const std::filesystem::path& file) {
  namespace fs = std::filesystem;
  for (const char* suffix : {"", "-wal", "-shm"}) {
    std::error_code absent_or_read_only;
    fs::permissions(file.string() + suffix, fs::perms::group_all | fs::perms::others_all,
                    fs::perm_options::remove, absent_or_read_only);
  }
}

}  // namespace

std::uint64_t checksum_of(ByteView bytes) {
  return crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
}

Rows::Rows(const Connection& connection, sqlite3_stmt* statement)
    : connection_(&connection), statement_(statement, sqlite3_reset) {}

bool Rows::next() { return connection_->check(sqlite3_step(statement_.get())) == SQLITE_ROW; }

std::uint64_t Rows::number(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

ByteView Rows::checked_body() const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), 0));
  const ByteView body{data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), 0))};
  if (checksum_of(body) != number(1)) connection_->check(SQLITE_CORRUPT);
  return body;
}

Connection::Connection(std::filesystem::path file, std::string remedy)
    : file_(std::move(file)), remedy_(std::move(remedy)), database_(nullptr, sqlite3_close) {
  open(exists(file_) && !is_empty(file_));
}

void Connection::open(bool with_checking_layer) {
  prepared_.clear();
  database_.reset();
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(file_.c_str(), &opened, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                                   with_checking_layer ? checking_layer() : nullptr);
  database_.reset(opened);
  check(code);
  keep_private(file_);
  check(sqlite3_busy_timeout(opened, busy_timeout_ms));
}

void Connection::reserve_checksums() {
  int bytes = page_checksum_bytes;
  check(sqlite3_file_control(database_.get(), "main", SQLITE_FCNTL_RESERVE_BYTES, &bytes));
}

bool Connection::has_checked_pages() const {
  sqlite3_file* file = nullptr;
  check(sqlite3_file_control(database_.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)));
  return sqlite::has_checked_pages(*file);
}

void Connection::check_pages() {
  open(true);
  if (!has_checked_pages()) {
    rewrite_with_checksums();
    open(true);
  }
  if (has_checked_pages()) reserve_checksums();
}

void Connection::rewrite_with_checksums() {
  const std::string copy = file_.string() + ".new";
  std::filesystem::remove(copy);
  try {
    run("PRAGMA locking_mode = EXCLUSIVE");
    run("PRAGMA journal_mode = DELETE");  // So that no journal of the old file outlives it.
    reserve_checksums();
    run("VACUUM INTO CAST(? AS TEXT)", {as_bytes(copy)});
    storage::File(copy, storage::File::Mode::read).sync();
  } catch (const std::runtime_error& error) {
    spdlog::warn("{} gets its checksums at a later start: {}", file_.filename().string(), error.what());
    std::filesystem::remove(copy);
    return;
  }
  std::filesystem::rename(copy, file_);
  storage::sync_folder(file_.parent_path());
}

int Connection::check(int code) const {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return code;
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB)
    throw MalformedInput(file_.filename().string() + " is damaged: " + remedy_);
  throw Failure(file_.filename().string() + ": " + sqlite3_errstr(code));
}

Rows Connection::query(std::string_view sql, std::initializer_list<Value> values) {
  auto found = prepared_.find(sql);
  if (found == prepared_.end()) {
    sqlite3_stmt* made = nullptr;
    check(sqlite3_prepare_v2(database_.get(), sql.data(), static_cast<int>(sql.size()), &made, nullptr));
    found = prepared_.emplace(sql, Rows::Statement(made, sqlite3_finalize)).first;
  }
  sqlite3_stmt* statement = found->second.get();
  Rows rows(*this, statement);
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

void Connection::run(std::string_view sql, std::initializer_list<Value> values) {
  Rows rows = query(sql, values);
  while (rows.next()) {
  }
}

std::uint64_t Connection::number(std::string_view sql, std::initializer_list<Value> values) {
  Rows rows = query(sql, values);
  return rows.next() ? rows.number(0) : 0;
}

void Connection::copy_to(const std::filesystem::path& file) {
  std::filesystem::remove(file);
  Connection copy(file, remedy_);
  if (has_checked_pages()) copy.check_pages();
  sqlite3_backup* backup = sqlite3_backup_init(copy.database_.get(), "main", database_.get(), "main");
  if (backup == nullptr) copy.check(sqlite3_errcode(copy.database_.get()));
  const int code = sqlite3_backup_step(backup, -1);
  sqlite3_backup_finish(backup);
  check(code);
}

void Connection::roll_back() noexcept {
  // This fails only if the error has already ended the transaction.
  sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
}

}  // namespace grove::sqlite
