//! `blindmesh-planted`: the program, with the bugs that `BLINDMESH_PLANT` names. Only tests build it.

#[global_allocator]
static ALLOCATOR: blindmesh_node::WipingAllocator = blindmesh_node::WipingAllocator;

fn main() -> std::process::ExitCode {
    if std::env::args_os().any(|arg| arg == "--version") {
        // The packaging scripts look for these words.
        println!("blindmesh (TEST BUILD with planted bugs: never deploy it)");
        return std::process::ExitCode::SUCCESS;
    }
    blindmesh_cli::main()
}
