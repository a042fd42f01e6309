// Lists the data members of a class that a checkpoint holds (see state.hpp). Put it among the public members.
//
// Every data member must be named, so one that is added later and forgotten does not compile. The names are
// stored with the values. A member that a stored checkpoint lacks keeps its initial value, so members may be
// added, removed and reordered. To rename one, or to change what it means, loses what users have stored.
#pragma once

#define KESTREL_SAVED(...) KESTREL_SAVED_EXCEPT((), __VA_ARGS__)

// `unsaved`, in brackets, are those that the constructor makes from the vehicle, links to other objects, and
// scratch space. Loading leaves them as they are, and then calls after_loading() if there is one.
#define KESTREL_SAVED_EXCEPT(unsaved, ...)                                         \
  void saved_members(auto& visit) { visit(#__VA_ARGS__, __VA_ARGS__); }            \
  static void names_every_member(auto& self) {                                     \
    _Pragma("GCC diagnostic push") _Pragma("GCC diagnostic ignored \"-Wshadow\""); \
    [[maybe_unused]] auto& [KESTREL_WITH_COMMA unsaved __VA_ARGS__] = self;        \
    _Pragma("GCC diagnostic pop")                                                  \
  }                                                                                \
  static_assert(true)

#define KESTREL_WITH_COMMA(...) __VA_OPT__(__VA_ARGS__, )
