#!/usr/bin/env bash
# Runs ruff on the new Python files, and mypy on those of them that are not tests. `--fix` lets ruff mend what it can.
# A file is new if the last commit before these checks did not have it. The older files were not written to pass them.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PWD/.venv/bin:$PATH"

before=090a27509f5887f7655aa13e4419e92cf46fabdc
tests='(^|/)(tests/|test_[^/]*$)|^testing/(known/bugs|known/props|known/settled|together/features)/'

if ! git cat-file -e "$before^{commit}" 2>/dev/null; then
    echo "Python will not be linted: this copy has no commit $before, which tells new files from old." \
        "Use a full clone, or run \`git fetch --unshallow\`." >&2
    exit 0
fi

new=() sources=()
while IFS= read -r -d '' file; do
    if [ -f "$file" ] && ! git cat-file -e "$before:$file" 2>/dev/null; then
        new+=("$file")
        [[ $file =~ $tests ]] || sources+=("$file")
    fi
done < <(git ls-files -z --cached --others --exclude-standard -- '*.py')

if [ ${#new[@]} != 0 ]; then ruff check "$@" -- "${new[@]}"; fi
if [ ${#sources[@]} != 0 ]; then mypy "${sources[@]}"; fi
