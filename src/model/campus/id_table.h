#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/assert.h"

namespace grove {

// Some of the ids below an end, and the place of each among them.
class SparseIds {
 public:
  // `ids` are in increasing order.
  SparseIds(std::vector<std::uint32_t> ids, std::size_t end);

  const std::vector<std::uint32_t>& ids() const { return ids_; }
  std::size_t end() const { return end_; }
  // For any other id, the place after the last.
  std::size_t place_of(std::size_t id) const {
    const auto run = std::ranges::upper_bound(runs_, id, {}, &Run::end);
    return run == runs_.end() || id < run->first ? ids_.size() : run->place + id - run->first;
  }

 private:
  struct Run {
    std::size_t first, end, place;
  };

  std::vector<std::uint32_t> ids_;
  std::vector<Run> runs_;
  std::size_t end_;
};

// Entries by id. A whole table is a vector. A sparse one reads like a vector of the same size, but stores
// only some entries: all other ids share one blank, which nobody may change.
template <class Entry>
class IdTable {
  template <class Table, class Value>
  struct Cursor {
    using iterator_category = std::random_access_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;

    Value& operator*() const { return (*table)[id]; }
    Value* operator->() const { return &**this; }
    Value& operator[](difference_type steps) const { return *(*this + steps); }
    Cursor operator+(difference_type steps) const { return {id + steps, table}; }
    Cursor operator-(difference_type steps) const { return {id - steps, table}; }
    friend Cursor operator+(difference_type steps, Cursor from) { return from + steps; }
    difference_type operator-(const Cursor& other) const { return id - other.id; }
    Cursor& operator+=(difference_type steps) { return *this = *this + steps; }
    Cursor& operator-=(difference_type steps) { return *this = *this - steps; }
    Cursor& operator++() { return *this += 1; }
    Cursor& operator--() { return *this -= 1; }
    Cursor operator++(int) { return ++*this - 1; }
    Cursor operator--(int) { return --*this + 1; }
    auto operator<=>(const Cursor&) const = default;

    difference_type id = 0;
    Table* table = nullptr;
  };

 public:
  using value_type = Entry;
  using iterator = Cursor<IdTable, Entry>;
  using const_iterator = Cursor<const IdTable, const Entry>;

  IdTable() = default;
  IdTable(std::initializer_list<Entry> entries) : entries_(entries) {}
  explicit IdTable(std::vector<Entry> entries) : entries_(std::move(entries)) {}
  // A sparse one, with an entry for each of the ids.
  IdTable(std::shared_ptr<const SparseIds> ids, std::vector<Entry> entries, Entry blank)
      : entries_(std::move(entries)), sparse_(std::move(ids)) {
    GROVE_ASSERT(entries_.size() == sparse_->ids().size());
    entries_.push_back(std::move(blank));
  }

  // A table of other things that stores the same ids.
  template <class Other>
  IdTable<Other> alike() const {
    std::vector<Other> others(stored().size());
    return sparse_ ? IdTable<Other>(sparse_, std::move(others), {}) : IdTable<Other>(std::move(others));
  }

  bool is_sparse() const { return sparse_ != nullptr; }
  bool stores(std::size_t id) const { return place_of(id) < stored().size(); }
  std::size_t place_of(std::size_t id) const { return sparse_ ? sparse_->place_of(id) : id; }
  std::span<const Entry> stored() const { return {entries_.data(), entries_.size() - (sparse_ ? 1 : 0)}; }
  // Calls visit(id, entry) for each that is stored, in order.
  template <class Visit>
  void for_each(Visit visit) const {
    const std::span<const Entry> entries = stored();
    for (std::uint32_t place = 0; place < entries.size(); ++place)
      visit(sparse_ ? sparse_->ids()[place] : place, entries[place]);
  }

  std::size_t size() const { return sparse_ ? sparse_->end() : entries_.size(); }
  bool empty() const { return size() == 0; }
  const Entry& operator[](std::size_t id) const { return entries_[place_of(id)]; }
  Entry& operator[](std::size_t id) { return entries_[place_of(id)]; }
  const Entry& at(std::size_t id) const {
    if (id >= size()) throw std::out_of_range("no entry has this id");
    return (*this)[id];
  }
  const Entry& front() const { return (*this)[0]; }
  const Entry& back() const { return (*this)[size() - 1]; }
  Entry& back() { return (*this)[size() - 1]; }
  const_iterator begin() const { return {0, this}; }
  const_iterator end() const { return {static_cast<std::ptrdiff_t>(size()), this}; }
  iterator begin() { return {0, this}; }
  iterator end() { return {static_cast<std::ptrdiff_t>(size()), this}; }

  // The rest is for a whole table only.
  operator const std::vector<Entry>&() const {
    GROVE_ASSERT(!sparse_);
    return entries_;
  }
  void reserve(std::size_t size) { entries_.reserve(size); }
  void push_back(Entry entry) {
    GROVE_ASSERT(!sparse_);
    entries_.push_back(std::move(entry));
  }

 private:
  std::vector<Entry> entries_;  // A sparse table's blank is the last.
  std::shared_ptr<const SparseIds> sparse_;
};

}  // namespace grove
