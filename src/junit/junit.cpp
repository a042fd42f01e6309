#include "junit/junit.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <sstream>

#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/xml_text.hpp"

namespace kestrel::junit {
namespace {

using nlohmann::json;
using enum Case::Outcome;
using vehicle::xml_text;

constexpr auto kElementNames = std::to_array({"", "failure", "error", "skipped"});

Case case_of_promise(const std::string& name, const json& promise, const std::string& replay) {
  const std::string verdict = promise.at("verdict");
  if (verdict == "held") return {name};
  if (verdict != "broken") return {name, skipped, verdict, promise.value("why", "")};
  Case broken{name, failure, promise.at("first").at(0).at("what")};
  for (const json& breach : promise.at("first")) {
    broken.details +=
        fmt::format("at {} us [{}]: {}\n", breach.at("t").dump(), breach.at("check").get<std::string>(),
                    breach.at("what").get<std::string>());
  }
  broken.details += replay;
  return broken;
}

Case case_of_programs_that_did_not_fail(const json& summary) {
  if (!summary.contains("programs")) return {"program", skipped, "an earlier release made the summary"};
  const json& programs = summary["programs"];
  if (const std::vector<std::string> absent = programs.at("not_started"); !absent.empty())
    return {"program", skipped, fmt::format("never started: {}", fmt::join(absent, ", "))};
  if (programs.at("started").empty()) return {"program", skipped, kNoPrograms};
  if (summary.contains("/counters/programs_unheard"_json_pointer) || !summary.value("finished", true))
    return {"program", skipped, "it is not known how one ended"};
  return {"program"};
}

Case case_of_programs(const json& summary, const std::string& replay) {
  const json& failures = summary.at("program_failures");
  if (failures.empty()) return case_of_programs_that_did_not_fail(summary);
  Case failed{"program", failure, failures.at(0).at("text")};
  for (const json& one : failures) failed.details += one.at("text").get<std::string>() + '\n';
  failed.details += replay;
  return failed;
}

void add_suite(pugi::xml_node root, const Suite& suite) {
  pugi::xml_node element = root.append_child("testsuite");
  element.append_attribute("name") = xml_text(suite.name).c_str();
  element.append_attribute("tests") = suite.cases.size();
  for (const auto& [name, outcome] :
       {std::pair{"failures", failure}, {"errors", error}, {"skipped", skipped}})
    element.append_attribute(name) = std::ranges::count(suite.cases, outcome, &Case::outcome);
  element.append_attribute("time") = fmt::format("{:.3f}", suite.seconds).c_str();
  pugi::xml_node properties =
      suite.properties.empty() ? pugi::xml_node() : element.append_child("properties");
  for (const auto& [name, value] : suite.properties) {
    pugi::xml_node property = properties.append_child("property");
    property.append_attribute("name") = xml_text(name).c_str();
    property.append_attribute("value") = xml_text(value).c_str();
  }
  for (const Case& one : suite.cases) {
    pugi::xml_node test = element.append_child("testcase");
    test.append_attribute("classname") = xml_text(suite.class_name).c_str();
    test.append_attribute("name") = xml_text(one.name).c_str();
    if (one.outcome == passed) continue;
    pugi::xml_node outcome = test.append_child(kElementNames.at(static_cast<std::size_t>(one.outcome)));
    outcome.append_attribute("message") = xml_text(one.message).c_str();
    outcome.text() = xml_text(one.details).c_str();
  }
}

std::string class_name_of(const json& summary) {
  std::string name = summary.at("vehicle");
  for (const json& input : summary.at("inputs")) {
    if (input.at("role") != "scenario") continue;
    std::filesystem::path file =
        std::filesystem::absolute(input.at("file").get<std::string>()).lexically_normal();
    const std::filesystem::path inside = file.lexically_relative(std::filesystem::current_path());
    if (!inside.string().starts_with("..")) file = inside;
    name += '.' + file.replace_extension().string();
  }
  return fmt::format("{}.{}-seed-{}", name, summary.at("protocol").get<std::string>(),
                     summary.at("seed").dump());
}

bool holds_result(const std::filesystem::path& file) {
  std::error_code absent;
  pugi::xml_document document;
  return is_regular_file(file, absent) && document.load_file(file.c_str()) &&
         !document.child("testsuites").empty();
}

void empty_out(const std::filesystem::path& file, std::error_code& failed) {
  if (!is_symlink(file)) remove(file, failed);
  if (!failed && exists(file)) resize_file(file, 0, failed);  // through the link, which stays
}

}  // namespace

Suite empty_suite(std::string name, const json& summary) {
  Suite suite{std::move(name), {}, summary.value("wall_s", 0.0)};
  suite.properties = {{"share_judged", summary.at("share_judged").dump()},
                      {"version", summary.at("version")}};
  for (const json& input : summary.at("inputs")) {
    const std::string file = input.at("file");
    suite.properties.emplace_back(
        fmt::format("sha256 of {}{}{}", input.at("role").get<std::string>(), file.empty() ? "" : " ", file),
        input.at("sha256"));
  }
  return suite;
}

Suite suite_of_run(std::string name, const json& summary) {
  Suite suite = empty_suite(std::move(name), summary);
  suite.class_name = class_name_of(summary);
  const std::string replay = "Replay with: " + summary.at("replay").get<std::string>();
  for (const auto& [promise, finding] : summary.at("promises").items())
    suite.cases.push_back(case_of_promise(promise, finding, replay));
  suite.cases.push_back(case_of_programs(summary, replay));
  if (!summary.value("finished", true)) {
    suite.cases.push_back({"finished", error, "its record is cut short"});
  } else if (summary.at("counters").contains("interrupted")) {
    suite.cases.push_back({"finished", error, "it was interrupted"});
  }
  if (const auto gaps = summary.value("not_judged", std::vector<std::string>()); !gaps.empty())
    suite.cases.push_back({"not_judged", skipped, fmt::to_string(fmt::join(gaps, "; "))});
  return suite;
}

Suite suite_of_capture(const json& summary) {
  Suite suite = empty_suite(summary.at("vehicle"), summary);
  suite.class_name += ".capture";
  for (const char* group : {"promises", "checks"}) {
    for (const auto& [name, finding] : summary.at(group).items())
      suite.cases.push_back(case_of_promise(name, finding, ""));
  }
  return suite;
}

Suite unfinished_suite(std::string name) {
  return {std::move(name), {{"finished", error, "it left no result"}}};
}

void withdraw(const std::filesystem::path& file) {
  std::error_code left_to_prepare;
  if (holds_result(file)) empty_out(file, left_to_prepare);
}

void prepare(const std::filesystem::path& file) {
  std::error_code failed;
  if (is_directory(file, failed))
    throw vehicle::InputError(file.string() + ": --junit takes an ordinary file or a pipe");
  if (is_other(file, failed)) return;  // a pipe or a device keeps nothing
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  create_directories(folder, failed);
  if (!failed && holds_result(file)) empty_out(file, failed);
  if (!failed && exists(file) && ::access((is_symlink(file) ? file : folder).c_str(), W_OK) != 0)
    failed.assign(errno, std::generic_category());
  if (failed) throw vehicle::InputError(fmt::format("{}: {}", file.string(), failed.message()));
}

void write(const std::filesystem::path& file, std::span<const Suite> suites) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("testsuites");
  for (const Suite& suite : suites) add_suite(root, suite);
  std::ostringstream text;
  document.save(text, "  ");
  vehicle::write_text(file, text.str());
}

}  // namespace kestrel::junit
