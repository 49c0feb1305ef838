package dev.tidelock.cluster.load;

import org.jspecify.annotations.Nullable;

/**
 * How a server's process has fared lately. Times are in cores, or seconds a second. What the system does not tell is 0.
 *
 * @param machineCores how many cores its machine has
 * @param cpu the time that it ran
 * @param compiling the part of that in which it compiled its own code
 * @param engines the time that its engines spent in turns, running or not
 * @param waiting the time that its threads were ready, and waited for a core
 * @param stolen the time that a hypervisor kept from the machine, as a share of what the machine asked for
 * @param stalled the share of the time in which the whole process stood still, other than to collect garbage
 * @param occupied the share of the machine's time that was in use or stolen; null from release 0.6.0
 */
public record Usage(
        int machineCores,
        double cpu,
        double compiling,
        double engines,
        double waiting,
        double stolen,
        double stalled,
        @Nullable Double occupied) {}
