#pragma once

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <iostream>

#include "base/codec.h"

// The driver and its processes talk in lines of words.
namespace grove::journal {

template <class... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::cout << fmt::format(format, std::forward<Arguments>(arguments)...) << '\n' << std::flush;
}

template <class T = std::string>
T next_word(std::istream& words) {
  T word{};
  words >> word;
  return word;
}

template <class T>
std::string to_word(const T& message) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, message);
  return boost::algorithm::hex(std::string(as_text(bytes)));
}

template <class T>
T from_word(const std::string& word) {
  const std::string bytes = boost::algorithm::unhex(word);
  ByteReader in(as_bytes(bytes));
  return decoded<T>(in);
}

}  // namespace grove::journal
