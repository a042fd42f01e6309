#include "report/questions.hpp"

#include <fmt/format.h>

#include <charconv>

#include "vehicle/input_error.hpp"

namespace kestrel::report {
namespace {

std::optional<Question> about_name(std::string_view name, const vehicle::Vehicle& vehicle) {
  const auto stream = std::ranges::find(vehicle.streams, name, &vehicle::Stream::name);
  if (stream != vehicle.streams.end())
    return Question{Question::About::stream, static_cast<std::size_t>(stream - vehicle.streams.begin())};
  const auto chain = std::ranges::find(vehicle.chains, name, &vehicle::Chain::name);
  if (chain == vehicle.chains.end()) return std::nullopt;
  return Question{Question::About::chain, static_cast<std::size_t>(chain - vehicle.chains.begin())};
}

std::optional<std::uint64_t> whole_number(std::string_view text) {
  std::uint64_t number = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, number);
  return parsed.ec == std::errc{} && parsed.ptr == end ? std::optional(number) : std::nullopt;
}

// A verdict writes "imu.rate #12", and a stream's own name may have a '#' in it.
Question parse_question(std::string_view text, const vehicle::Vehicle& vehicle) {
  if (const auto question = about_name(text, vehicle)) return *question;
  if (const auto position = whole_number(text.substr(text.starts_with("pos=") ? 4 : 0)))
    return {Question::About::position, 0, position};
  const std::size_t mark = std::min(text.rfind('#'), text.size());
  std::string_view name = text.substr(0, mark);
  if (name.ends_with(' ') && !about_name(name, vehicle)) name.remove_suffix(1);
  std::optional<Question> question = about_name(name, vehicle);
  if (question) question->number = whole_number(text.substr(mark + 1));
  if (question && question->number) return *question;
  throw vehicle::InputError(
      fmt::format("--why takes STREAM, STREAM#NUMBER, CHAIN, CHAIN#NUMBER or pos=POSITION, {}",
                  question ? fmt::format("not {:?}", text)
                           : fmt::format("and the vehicle has no stream {:?}, nor such a chain", name)));
}

}  // namespace

std::vector<Question> parse_questions(std::span<const std::string> texts, const vehicle::Vehicle& vehicle) {
  std::vector<Question> questions;
  for (const std::string& text : texts) questions.push_back(parse_question(text, vehicle));
  return questions;
}

}  // namespace kestrel::report
