#include "pool/nats_library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

#include <map>
#include <span>

#include "os/fd.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::pool {
namespace {

int read_steady_clock(clockid_t /*wanted*/, timespec* now) { return ::clock_gettime(CLOCK_MONOTONIC, now); }

int wait_by_steady_clock(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* until) {
  return ::pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, until);
}

template <class Object>
Object* object_at(ElfW(Addr) address) {
  return reinterpret_cast<Object*>(address);  // NOLINT(performance-no-int-to-ptr): as the loader gives them
}

// Has that library, and no other, call `replacement` in place of a function that it imports.
void rebind(void* library, std::string_view function, void* replacement) {
  const link_map* loaded = nullptr;
  ::dlinfo(library, RTLD_DI_LINKMAP, &loaded);
  std::map<ElfW(Sxword), ElfW(Addr)> tables;
  for (const ElfW(Dyn)* entry = loaded->l_ld; entry->d_tag != DT_NULL; ++entry)
    tables[entry->d_tag] = entry->d_un.d_ptr;
  const auto page = static_cast<ElfW(Addr)>(::getpagesize());
  for (const ElfW(Rela) & call :
       std::span(object_at<ElfW(Rela)>(tables.at(DT_JMPREL)), tables.at(DT_PLTRELSZ) / sizeof(ElfW(Rela)))) {
    const ElfW(Sym)& symbol = object_at<ElfW(Sym)>(tables.at(DT_SYMTAB))[ELF64_R_SYM(call.r_info)];
    if (object_at<char>(tables.at(DT_STRTAB) + symbol.st_name) != function) continue;
    const ElfW(Addr) slot = loaded->l_addr + call.r_offset;
    os::checked(::mprotect(object_at<void>(slot / page * page), page, PROT_READ | PROT_WRITE), "mprotect");
    *object_at<void*>(slot) = replacement;
  }
}

// The client times every wait, request and ping by the wall clock, and has no option for another. All would
// stand still for as long as that clock was set back.
void* load_client() {
  void* library =
      ::dlopen(fmt::format("libnats.so.{}.{}", NATS_VERSION_MAJOR, NATS_VERSION_MINOR).c_str(), RTLD_NOW);
  if (library == nullptr) return nullptr;
  rebind(library, "clock_gettime", reinterpret_cast<void*>(read_steady_clock));
  rebind(library, "pthread_cond_timedwait", reinterpret_cast<void*>(wait_by_steady_clock));
  return library;
}

}  // namespace

void* nats_symbol(const char* name) {
  static void* const kLibrary = load_client();
  if (void* symbol = kLibrary == nullptr ? nullptr : ::dlsym(kLibrary, name)) return symbol;
  throw vehicle::InputError(
      fmt::format("a pool needs the package libnats{}.{}", NATS_VERSION_MAJOR, NATS_VERSION_MINOR));
}

}  // namespace kestrel::pool
