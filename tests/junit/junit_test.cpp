#include "junit/junit.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "vehicle/text_file.hpp"

namespace kestrel::junit {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

TEST(Junit, WhatXmlCannotHoldIsReplacedInEveryField) {
  const std::filesystem::path file = testing::TempDir() + std::to_string(getpid()) + ".xml";
  for (const auto& [given, written] :
       std::vector<std::pair<std::string, std::string>>{{"é€😀", "é€😀"},
                                                        {"\x1B\0\x0C"s, "???"},
                                                        {"\xFF", "�"},
                                                        {"\xE2\x82", "�"},             // cut short
                                                        {"\xC0\x80", "��"},            // overlong
                                                        {"\xED\xA0\x80", "���"},       // a surrogate
                                                        {"\xF4\x90\x80\x80", "����"},  // past U+10FFFF
                                                        {"\uFFFE\uFFFF\uFFFE", "���"}}) {
    const Suite suite{"s" + given, {{"c" + given, Case::Outcome::failure, "m" + given, "d" + given}}};
    write(file, {&suite, 1});
    const std::string xml = vehicle::read_text(file);
    for (const std::string field : {"testsuite name=\"s", "classname=\"s", " name=\"c", "message=\"m"})
      EXPECT_THAT(xml, HasSubstr(field + written + '"'));
    EXPECT_THAT(xml, HasSubstr(">d" + written + '<'));
  }
  remove(file);
}

}  // namespace
}  // namespace kestrel::junit
