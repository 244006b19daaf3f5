//! The `blindmesh` program.

#[global_allocator]
static ALLOCATOR: blindmesh_node::WipingAllocator = blindmesh_node::WipingAllocator;

fn main() -> std::process::ExitCode {
    blindmesh_cli::main(std::env::args_os().collect())
}
