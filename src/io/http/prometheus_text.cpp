#include "io/http/prometheus_text.h"

#include <fmt/format.h>

#include <cctype>

namespace grove {

void PrometheusText::metric(std::string_view name, std::string_view help) {
  name_ = name;
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help,
                       name.ends_with("_total") ? "counter" : "gauge");
}

void PrometheusText::sample(double value, const Labels& labels) {
  text_ += name_;
  char separator = '{';
  for (const auto& [name, text] : labels) {
    text_ += std::exchange(separator, ',') + name + "=\"";
    for (const char letter : text) {
      if (letter == '\\' || letter == '"' || letter == '\n') text_ += '\\';
      text_ += letter == '\n' ? 'n' : letter;
    }
    text_ += '"';
  }
  text_ += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

void PrometheusText::single(std::string_view name, std::string_view help, double value) {
  metric(name, help);
  sample(value);
}

std::string label_name(std::string_view prefix, std::string_view text) {
  std::string name(prefix);
  for (const unsigned char letter : text) {
    name += std::isalnum(letter) != 0 || letter == '_' ? std::string(1, static_cast<char>(letter))
                                                       : fmt::format("_{:02X}", letter);
  }
  return name;
}

}  // namespace grove
