// Users' text, fit to stand in an XML file.
#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

namespace kestrel::vehicle {

// XML 1.0 cannot hold invalid UTF-8, U+FFFE, U+FFFF or controls, such as the escapes of coloured output.
inline std::string xml_text(const std::string& bytes) {
  using nlohmann::json;
  std::string text = json::parse(json(bytes).dump(-1, ' ', false, json::error_handler_t::replace));
  const auto is_control = [](unsigned char byte) { return byte < ' ' && byte != '\n' && byte != '\t'; };
  std::ranges::replace_if(text, is_control, '?');
  for (const std::string_view banned : {"\uFFFE", "\uFFFF"}) {
    for (std::size_t at = 0; (at = text.find(banned, at)) != std::string::npos;)
      text.replace(at, banned.size(), "\uFFFD");
  }
  return text;
}

}  // namespace kestrel::vehicle
