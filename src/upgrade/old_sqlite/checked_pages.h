#pragma once

struct sqlite3_file;

// SQLite checks the structure of a file but not its keys and numbers, where one changed bit hides rows or
// changes a result. So each page ends with a checksum, in bytes that SQLite reserves for that.
namespace grove::old::sqlite {

inline constexpr int page_checksum_bytes = 4;

// The name of a file layer that writes and checks them, in databases that have those bytes or are empty. A
// page that fails reads as SQLITE_CORRUPT.
const char* checking_layer();
bool has_checked_pages(const sqlite3_file& file);

}  // namespace grove::old::sqlite
