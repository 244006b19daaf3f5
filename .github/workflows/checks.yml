# Each job calls a script that anyone can run on their own machine.
name: checks

on: [push, pull_request]

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # Debian, and as root with privileges: the tests make network namespaces and cut the power to loop devices.
    container:
      image: rust:1.95-bookworm
      options: --privileged
    steps:
      - uses: actions/checkout@v4
        # The tests of upgrades build an older commit, and the lint of Python asks which files are new.
        with:
          fetch-depth: 0
      - run: scripts/test.sh

  dependencies:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: scripts/check-dependencies.sh

  # The tests of whole meshes need Linux. The demo is a mesh too, and fails if a byte reads back wrong.
  laptops:
    strategy:
      fail-fast: false
      matrix:
        system: [macos-latest, windows-latest]
    runs-on: ${{ matrix.system }}
    steps:
      - uses: actions/checkout@v4
      - run: cargo test --locked -p blindmesh-platform -p blindmesh-vectors
      - run: cargo run --locked -p blindmesh -- demo
