# The JVM's flags for each command. bin/tidelock sources this.
# shellcheck shell=bash disable=SC2034 # the launcher reads these variables

common=(
  -XX:+UseCompressedOops -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem
  --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED
  -Xlog:disable '-Xlog:all=error,cds*=off,aot*=off:stderr' -Dio.netty.leakDetection.level=disabled
  -Dstdout.encoding=UTF-8 -Dstderr.encoding=UTF-8 -Duser.language=en -Duser.country=US "-Dtidelock.home=${root:?}"
  "-Djava.library.path=${lib:?}/META-INF/native"
)
quick=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
new_lambda=java.lang.invoke.DirectMethodHandle::allocateInstance
server_code=(
  # Shallow inlining takes a third of the compiler's time, which a new server spends beside its load.
  -XX:MaxInlineLevel=5 -XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:LoopOptsCount=8
  # Optimised code would leave out each branch that it has not seen taken, and a fault takes hundreds of them. A successor
  # would then run its hottest methods unoptimised, just when it must catch up. See journal/no-speculation.md.
  -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation
  # With those limits, the exceptions that the JVM throws itself would have no stack trace from the first.
  -XX:-OmitStackTraceInFastThrow
  # They would also turn the making of each lambda into a native call. They spare a method without a profile, so this
  # one is never profiled, nor compiled but within optimised code.
  -XX:CompileCommand=quiet "-XX:CompileCommand=exclude,$new_lambda" "-XX:CompileCommand=inline,$new_lambda"
  "-XX:CompileCommand=CompileThresholdScaling,$new_lambda,1000000.0"
)

# Sets `flags` for a command line. For a server that shares its machine it also sets `core_share`, and `crowded` if there
# are eight or more with at most a core each.
choose_flags() {
  core_share='' crowded=''
  case $1 in
    server)
      if [[ ! ${TIDELOCK_SERVERS_PER_MACHINE:=1} =~ ^[1-9][0-9]*$ ]]; then
        echo "error: TIDELOCK_SERVERS_PER_MACHINE is '$TIDELOCK_SERVERS_PER_MACHINE', but must be a number from 1 up." >&2
        exit 2
      fi
      throughput_flags "$TIDELOCK_SERVERS_PER_MACHINE" 50
      if [[ ${flags[*]} != *TieredStopAtLevel* ]]; then flags+=("${server_code[@]}"); fi
      ;;
    # A collection waits for the last of its threads, and those of a load generator compete with its servers for the cores.
    bench)
      throughput_flags 1 40
      if ((machine_cores > 8)); then flags+=(-XX:ParallelGCThreads=8); fi
      ;;
    verify) throughput_flags 1 40 ;;
    # Only optimised code uses the processor's instructions for SHA-256 and base64.
    backup | restore) flags=(-XX:+UseSerialGC) ;;
    # A stream repays optimised code, and one operation does not.
    put) if [[ -f /dev/stdin || -p /dev/stdin ]]; then flags=(-XX:+UseSerialGC); else flags=("${quick[@]}"); fi ;;
    take) if [[ $* =~ --count|--follow ]]; then flags=(-XX:+UseSerialGC); else flags=("${quick[@]}"); fi ;;
    # The proxy keeps its data outside the heap, so a small young generation makes each pause very short.
    proxy) flags=(-XX:+UseSerialGC -Xmx256m -Xmn16m -XX:MaxDirectMemorySize=8g) ;;
    # The demo's servers end before optimised code could repay the cores that compiling it takes.
    demo)
      flags=("${quick[@]}")
      export TIDELOCK_JAVA_OPTS="-XX:TieredStopAtLevel=1 ${TIDELOCK_JAVA_OPTS:-}"
      ;;
    *) flags=("${quick[@]}") ;;
  esac
}

# For a long-running process that gets 1/$1 of the machine's cores and of $2 percent of its memory.
throughput_flags() {
  local sharers=$1 cores ram_mb heap_millionths heap_mb young_mb first_millionths
  machine_cores=$(env -u OMP_NUM_THREADS -u OMP_THREAD_LIMIT nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  cores=$(((machine_cores + sharers - 1) / sharers))
  heap_millionths=$(($2 * 10000 / sharers))
  # A collection stops a server for about 10 ms whatever the young generation's size, so a large one makes few puts wait.
  ram_mb=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >> 20))
  clamp young_mb $((ram_mb * heap_millionths / 5000000)) $((2304 / (sharers < 3 ? 3 : sharers))) $((cores < 12 ? 1536 : 128 * cores))
  # The heap starts large enough for all of that, since growing under load means touching fresh pages.
  clamp first_millionths $((young_mb * 2500000 / ram_mb)) $((heap_millionths / 4)) "$heap_millionths"
  flags=(
    -XX:+ExitOnOutOfMemoryError "-XX:MaxNewSize=${young_mb}m"
    "-XX:MaxRAMPercentage=${heap_millionths}.0e-4" "-XX:InitialRAMPercentage=${first_millionths}.0e-4"
  )
  if ((sharers > 1)); then
    core_share=$((machine_cores * 1000 / sharers))e-3
    flags+=("-XX:ActiveProcessorCount=$((cores < 2 ? 2 : cores))" "-Dtidelock.machine.cores=$machine_cores")
  fi
  if ((sharers >= 8 && cores == 1)); then
    crowded=yes
    flags+=("-XX:MaxNewSize=$((sharers < 48 ? 2304 / sharers : 48))m")
    crowd_flags
  else
    g1_flags
    heap_limit_mb heap_mb "$ram_mb" "$heap_millionths"
    if ((heap_mb > 2048)); then
      # After a few slow pauses G1 would shrink the young generation to 5% of the heap. Items in flight then survive it,
      # which makes the next pauses slow too. See journal/cost-of-a-put.md.
      flags+=(-XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=40)
    else
      # Backlogs fill a small heap with items that die old. It must free them as fast as they come, and keep room to do so.
      flags+=(-XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=15 -XX:G1MixedGCCountTarget=4)
      # When they begin to fill, much of the young generation survives. See journal/small-backlogs.md.
      flags+=("-XX:MaxNewSize=$((heap_mb * 3 / 10))m")
    fi
    # A cycle that the code cache starts would shrink a quiet server's heap to a tenth.
    flags+=(-XX:MaxHeapFreeRatio=100)
    # What outlives two collections stays for good. A quiet server would copy it in each pause for minutes.
    flags+=(-XX:MaxTenuringThreshold=2)
    # At a few hundred puts a second, code would otherwise stay unoptimised for a minute. See journal/cold-start.md.
    flags+=(-XX:Tier4InvocationThreshold=1000 -XX:Tier4MinInvocationThreshold=200 -XX:Tier4CompileThreshold=3000)
    flags+=(-XX:Tier3InvokeNotifyFreqLog=8 -XX:Tier4LoadFeedback=1)
    if [[ $OSTYPE == linux* ]]; then flags+=(-XX:+UseTransparentHugePages); fi
  fi
}

# Sets the variable named $1 to the user's last -Xmx in MiB, or else to $3 millionths of the container's memory or of $2 MiB.
heap_limit_mb() {
  local mb=$2 bytes
  if read -r bytes 2>/dev/null </sys/fs/cgroup/memory.max && [[ $bytes =~ ^[0-9]+$ ]]; then clamp mb $((bytes >> 20)) 1 "$2"; fi
  mb=$((mb * $3 / 1000000))
  if [[ ${TIDELOCK_JAVA_OPTS:-} =~ .*-Xmx0*([0-9]+)([mMgG]) ]]; then
    mb=${BASH_REMATCH[1]}
    if [[ ${BASH_REMATCH[2]} == [gG] ]]; then mb=$((mb * 1024)); fi
  fi
  printf -v "$1" %d "$mb"
}

# Sets the variable named $1 to $2, but to no less than $3 and no more than $4.
clamp() {
  printf -v "$1" %d $(($2 < $3 ? $3 : $2 > $4 ? $4 : $2))
}

g1_flags() {
  flags+=(-XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:SurvivorRatio=6)
  # Each change of the heap's size moves the young generation to fresh pages, and loading classes would cause one.
  flags+=(-XX:GCTimeRatio=1 -XX:MetaspaceSize=128m)
}

crowd_flags() {
  # A class-data archive that is moved to a random address is no longer shared between the JVMs.
  flags+=(-XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0)
  if [[ -n ${TIDELOCK_LOCAL_CLUSTER:-} ]]; then
    # Each of these has a shard and less than a core, so collector and compiler threads cost more than they save.
    flags+=("${quick[@]}" -XX:MaxTenuringThreshold=1)
    # With less, loading classes and compiling them cause full collections, each of which stops a busy server for 60 ms.
    flags+=(-XX:MetaspaceSize=128m -XX:ReservedCodeCacheSize=240m)
  else
    # Most of these stay in reserve, and the few that work have the machine to themselves. So the heap starts small,
    # and HeapSizer fits it to the server's lot.
    g1_flags
    flags+=(-XX:InitialHeapSize=32m -XX:MinHeapSize=8m -XX:MaxNewSize=96m -Dtidelock.heap.elastic=true)
    # Code that only starts a server or reads the catalog is not worth the memory that compiling it takes.
    flags+=(-XX:Tier3InvocationThreshold=1000 -XX:Tier3MinInvocationThreshold=500 -XX:Tier3CompileThreshold=10000)
    # glibc keeps what the compiler has freed, and the more so the more arenas it has.
    export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}
    flags+=(-XX:TrimNativeHeapInterval=20000)
  fi
}
