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
    if (variable.attribute("variability").value() != std::string_view("tunable")) continue;
    // FMI 2 has it on the element of the type.
    const pugi::xml_attribute start = variable.select_node("@start | */@start").attribute();
    const double number = start.value() == std::string_view("true") ? 1 : start.as_double();
    for (const pugi::xpath_node name : variable.select_nodes("@name | Alias/@name"))
      description.starts[name.attribute().value()] = number;
  }
  return description;
}

}  // namespace kestrel::fmu
