#!/usr/bin/env bash
# build.sh BUILD OUT: compiles draw, ledger and setting into OUT, against a release build of the whole tree.
set -eu
here=$(dirname "$(realpath "$0")")
build=$(realpath "$1")
out=$(realpath "$2")
read -ra api <<< "$(pkg-config --cflags --libs "$build/kestrel.pc")"
for program in ledger setting; do
  c++ -std=c++20 -O2 "$here/$program.cpp" -o "$out/$program" "${api[@]}"
done

# draw needs the libraries that the program itself is linked with.
cd "$build"
read -ra libraries <<< "$(ninja -t commands kestrel | tail -1 | grep -oE '[^ ]+\.(a|so[.0-9]*)\b| -l[^ ]+' | xargs)"
c++ -std=c++20 -O1 -I"$here/../../src" "$here/draw.cpp" -o "$out/draw" "${libraries[@]}"
