# What the scripts in this folder share: finding a JDK, and building when the sources have changed.
# The caller sets $home to the folder above this one.

required_java=25

fail() {
    echo "crosswalk: $*" >&2
    exit 1
}

# Reads the version from the JDK's own release file, which is far quicker than starting it.
is_recent_java() {
    local line
    [[ -x $1/bin/$2 && -r $1/release ]] || return 1
    while IFS= read -r line; do
        if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
            ((BASH_REMATCH[1] >= required_java))
            return
        fi
    done <"$1/release"
    return 1
}

# Exports JAVA_HOME. A checkout needs a compiler, and a release only a runtime.
find_java() {
    local tool=java on_path candidate
    [[ -f $home/pom.xml ]] && tool=javac
    on_path=$(command -v "$tool") && on_path=$(readlink -f "$on_path")
    for candidate in "${JAVA_HOME:-}" "${on_path%/bin/*}" "${CONDA_PREFIX:-}/lib/jvm" \
        /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* /usr/local/*jdk* \
        "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* "${HOME:-}"/.jdks/* \
        "${HOME:-}"/{.asdf,.local/share/mise}/installs/java/* \
        {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
        {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
        if is_recent_java "$candidate" "$tool"; then
            export JAVA_HOME=$candidate
            return
        fi
    done
    fail "JDK $required_java or later is needed, and none was found. Install it in one of these ways:
  download it from https://adoptium.net/temurin/releases/?version=$required_java
  sudo apt install openjdk-$required_java-jdk   (recent Debian or Ubuntu)
  brew install --cask temurin@$required_java    (macOS)
If it is installed in an unusual place, set JAVA_HOME to that folder."
}

maven() {
    command -v mvn >/dev/null ||
        fail "Maven is needed to build. Install it with 'sudo apt install maven' or 'brew install maven'."
    (cd "$home" && mvn --batch-mode --no-transfer-progress "$@" </dev/null)
}

# A folder's time changes when a file leaves it, so deletions count as well.
is_built() {
    local module
    for module; do
        [[ -f $home/$module/target/built &&
            -z $(find "$home/pom.xml" "$home/$module/pom.xml" "$home/$module/src/main" \
                -newer "$home/$module/target/built" -print -quit) ]] || return 1
    done
    # The lab holds a copy of the peer's jar.
    [[ $# == 1 || ! $home/peer/target/built -nt $home/lab/target/built ]]
}

# Builds these modules unless they are up to date. The lock is a link to its owner's process id: macOS has no flock.
build() {
    is_built "$@" && return
    local lock=$home/target/build.lock log=$home/target/build.log owner module
    mkdir -p "$home/target" && [[ -w $home/target ]] || fail "cannot build, because $home is not writable"
    until ln -s $$ "$lock" 2>/dev/null; do
        if owner=$(readlink "$lock") && ! kill -0 "$owner" 2>/dev/null && [[ $(readlink "$lock") == "$owner" ]]; then
            rm -f "$lock"
        fi
        sleep 0.3
    done
    trap 'rm -f "$home/target/build.lock"' EXIT
    if ! is_built "$@"; then
        echo "crosswalk: building, which takes a minute the first time" >&2
        touch "$home/target/started"
        for module; do
            # Running peers keep their jars only if the new ones are new files.
            rm -rf "$home/$module"/target/{built,lib,*.jar}
        done
        if ! maven --quiet -Dmaven.test.skip=true --projects "$(IFS=, && echo "$*")" package >"$log" 2>&1; then
            cat "$log" >&2
            fail "the build failed"
        fi
        for module; do
            touch -r "$home/target/started" "$home/$module/target/built"
        done
    fi
    rm -f "$lock"
    trap - EXIT
}
