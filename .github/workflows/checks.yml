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
      - run: scripts/test.sh

  dependencies:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: scripts/check-dependencies.sh

  macos:
    runs-on: macos-latest
    steps:
      - uses: actions/checkout@v4
      - run: cargo build --locked -p blindmesh
      - run: cargo test --locked -p blindmesh-vectors
