# make           builds build/weir and the client library
# make test      builds everything and runs the tests
# make demo      plays a synthetic feed through a three-site cluster on this machine
# make install   installs weir and the client library under PREFIX
# make package   builds Debian packages, a wheel and a jar in build/
# make format    lays out the sources
# The first five install whatever packages.txt lists that is missing, and `make test` also tests/packages.txt.

BUILD ?= build
PREFIX ?= /usr/local
CMAKE_FLAGS ?=
TARGETS ?= all
# One compiler for each core, but no more than one for each GiB that is free.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ {gib = int($$2 / 2^20); \
                                        print (gib < 1 ? 1 : gib < cores ? gib : cores)}' /proc/meminfo)
SOURCES = $(wildcard $(shell git ls-files --cached --others --exclude-standard '*.h' '*.cpp'))

.PHONY: weir all test demo install package format check-format configure packages clean
.NOTPARALLEL:

weir: configure
	cmake --build $(BUILD) -j $(JOBS) --target weir_program weir_package

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target $(TARGETS)

test: all
	@scripts/install-packages tests/packages.txt packaging/packages.txt
	@JOBS=$(JOBS) scripts/build-released
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS)

demo: weir
	scripts/demo $(BUILD)/weir

install: configure
	cmake --build $(BUILD) -j $(JOBS) --target weir_program weir_package
	cmake --install $(BUILD) --prefix $(PREFIX)

package: weir
	@scripts/install-packages packaging/packages.txt
	packaging/build $(BUILD)

format:
	@clang-format -i $(SOURCES)

check-format:
	@clang-format --dry-run -Werror $(SOURCES)

configure: packages
	cmake -G Ninja -B $(BUILD) --log-level=WARNING $(CMAKE_FLAGS)

packages:
	@scripts/install-packages packages.txt

clean:
	rm -rf $(BUILD)
