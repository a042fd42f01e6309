#include "fmu/description.hpp"

#include <pugixml.hpp>

#include "vehicle/input_error.hpp"

namespace kestrel::fmu {

Description read_description(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / "modelDescription.xml";
  pugi::xml_document document;
  const bool whole = document.load_file(file.c_str());  // if not, the FMI Library will say why
  const pugi::xml_node root = document.child("fmiModelDescription");
  Description description;
  const std::string stated = root.attribute("fmiVersion").value();
  for (const int version : {2, 3}) {
    const std::string plain = std::to_string(version) + ".0";
    if (stated != plain && !stated.starts_with(plain + '.')) continue;
    description.version = version;
    root.attribute("fmiVersion") = plain.c_str();
    if (stated != plain && whole && !document.save_file(file.c_str()))
      throw vehicle::InputError("its description cannot be unpacked in " + folder.parent_path().string());
  }
  for (const pugi::xml_node variable : root.child("ModelVariables")) {
    // FMI 2 has the type, and the start, on an element within.
    const pugi::xml_node typed =
        description.version == 2 ? variable.select_node("*[not(self::Annotations)]").node() : variable;
    const std::string type = typed.name();
    const Identity identity{type == "Enumeration" ? "Integer" : type,
                            variable.attribute("valueReference").as_uint()};
    for (const pugi::xpath_node name : variable.select_nodes("@name | Alias/@name"))
      description.identities[name.attribute().value()] = identity;
    const pugi::xml_attribute start = typed.attribute("start");
    if (start.empty()) continue;
    const std::string_view text = start.value();
    description.starts[identity] =
        text.find("true") != std::string_view::npos ? 1 : std::strtold(start.value(), nullptr);
  }
  return description;
}

}  // namespace kestrel::fmu
