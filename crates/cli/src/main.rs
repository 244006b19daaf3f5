//! The `blindmesh` program.

fn main() -> std::process::ExitCode {
    blindmesh_cli::main()
}
