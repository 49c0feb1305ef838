/*
 * A shard's Raft group behind the restart gate, as replication's Gate, Census and Election run it, while its members change.
 *
 * A copy may restart with any prefix of its log and any earlier term, which covers an empty and an old disk. One disk
 * is bad at a time, and counts as bad until its copy reaches its floor. A request and its reply are one move, but a
 * leader and a candidate remember replies that their authors have since forgotten. A leader may count a majority
 * without its own disk, as the Raft library does.
 *
 * If NEW differs from OLD, the log's first entry makes the membership joint, and its second makes it final. Newcomers start
 * empty. Nothing makes a server take a move, so every run in which some are dead is included.
 *
 * A list of more than three members is wide. There a copy may start although some are silent. A silent candidate or leader may
 * then still count a reply that the copy has forgotten, which rules 12 to 17 make harmless.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING            0
#define SHUT_GATE          1  /* a copy that has started takes no part until it has asked */
#define ALL_ANSWERS        2  /* it needs so many answers that it makes no majority with the silent */
#define SECOND_PASS        3  /* twice, one pass after the other */
#define SYNCED_ANSWER      4  /* a copy saves its whole log before it answers */
#define SPENT_VOTE         5  /* the vote in the highest term heard counts as given */
#define FLOOR              6  /* no vote for a log below the best position heard */
#define NEWEST_MEMBERS     7  /* the members to ask are those of the best log heard of */
#define NEWCOMERS_ONLY     8  /* only a copy that is no member yet may do with a leader and a majority */
#define KNOWN_CANDIDATE    9  /* the library's pre-vote: a newcomer stands only once a quorum has logged its joining */
#define NOT_WHILE_JOINT   10  /* and only before the change has begun */
#define ASK_LEAVER        11  /* the server that has left is asked until most members have logged the final entry */
#define CONFIRMED_VOTES   12  /* a candidate of a wide list asks its voters again, once it has a majority */
#define SAME_RUN          13  /* and counts only those that have not restarted in between */
#define CLOSED_TERM       14  /* unless the first pass heard all, or the latest term's leader, the second makes all leave that term */
#define CLOSED_TO_SINK    15  /* so does a copy that asks again, unless it has done so since its start */
#define LATEST_LEADER     16  /* the leader of an earlier term will not do */
#define EACH_LIST         17  /* during a change, the silent are counted in the old list and in the new */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/*
 * spec/check sets SERVERS, OLD, NEW, ENTRIES (1 or 2), TERMS and RESTARTS. Sets of servers are bits. To keep five servers within
 * reach, it may let only some of them be CANDIDATES or RESTARTERS, keep some SILENT at the gate, and let only some DISKS come back.
 */
#ifndef CANDIDATES
#define CANDIDATES 31
#endif
#ifndef RESTARTERS
#define RESTARTERS 31
#endif
#ifndef SILENT
#define SILENT 0
#endif
#define GOOD_DISK 1
#define EMPTY_DISK 2
#define OLD_DISK 4
#ifndef DISKS
#define DISKS 7
#endif
#define bitOf(server) (1 << (server))
#define REPLACING (OLD != NEW)
#define WIDE (SERVERS == 5 || OLD == 15 || NEW == 15)
#define count(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1) + (((set) >> 4) & 1))
#define isMajority(set, list) (2 * count((set) & (list)) > count(list))

/* A position is the last entry's term and the log's length, in one number that orders logs. */
#define lengthOf(position) ((position) & 3)
#define current(length) (REPLACING && (length) >= 1 -> NEW : OLD)
#define established(length) (REPLACING && (length) >= 2 -> NEW : OLD)
#define members(length) (current(length) | established(length))
#define isQuorum(set, length) (isMajority(set, current(length)) && isMajority(set, established(length)))
#define isWide(length) (count(current(length)) > 3 || count(established(length)) > 3)

/* On disk. An entry is the term in which it was made. */
byte term[SERVERS];
bit hasVoted[SERVERS];
byte length[SERVERS];
byte entries[SERVERS * 2];
#define entry(server, index) entries[(server) * 2 + (index) - 1]
#define positionOf(server) (length[server] == 0 -> 0 : 4 * entry(server, length[server]) + length[server])

/* In memory. */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define CONFIRMING 3
byte role[SERVERS];
bit lastIsUnsynced[SERVERS];
byte supporters[SERVERS];   /* a candidate's voters, or the followers that have a leader's last entry */
byte sameRun[SERVERS];      /* of a candidate's voters, those that have not restarted since */
byte confirmers[SERVERS];
bit isOpen[SERVERS];
byte floorOf[SERVERS];
byte pass[SERVERS];         /* 0 unless it is asking */
byte answered[SERVERS];
byte finalHeard[SERVERS];   /* in this pass, how many of the new members have the final entry, up to half */
byte newestHeard[SERVERS];  /* in this pass, its own log included */
byte floorHeard[SERVERS];   /* in both passes, from others */
byte termHeard[SERVERS];
bit leaderHeard[SERVERS];   /* in this pass, and in the highest term */
byte fence[SERVERS];        /* in the second pass, the term that each must enter before it answers, or 0 */
bit hasFenced[SERVERS];     /* since its start */

/* The servers that have ever logged the newcomer's joining, and so may have granted it a pre-vote. */
byte knewNewcomer;

byte restartsLeft = RESTARTS;

/* What only the checks know. */
#define NOBODY SERVERS
byte badDisk = NOBODY;
byte termsLed;
byte committedLength;
byte committed[2];
byte committedInTerm;

hidden byte i;

#define larger(one, other) ((one) > (other) -> (one) : (other))

inline become(server, newRole) {
    role[server] = newRole;
    supporters[server] = 0;
    sameRun[server] = 0;
    confirmers[server] = 0
}

inline follow(server, newTerm) {
    if
    :: newTerm > term[server] ->
        term[server] = newTerm;
        hasVoted[server] = 0;
        become(server, FOLLOWER)
    :: else
    fi
}

inline truncate(server, newLength) {
    length[server] = newLength;
    entry(server, 1) = (length[server] >= 1 -> entry(server, 1) : 0);
    entry(server, 2) = (length[server] >= 2 -> entry(server, 2) : 0)
}

#define hasFinal(server) (REPLACING && (NEW & bitOf(server)) && length[server] == 2)
#define HALF_OF_NEW ((count(NEW) + 1) / 2)

inline beginPass(server, number) {
    pass[server] = number;
    answered[server] = (number == 0 -> 0 : bitOf(server));
    newestHeard[server] = (number == 0 -> 0 : positionOf(server));
    leaderHeard[server] = 0;
    fence[server] = (number == 2 -> fence[server] : 0);
    finalHeard[server] = (number != 0 && hasFinal(server));
    floorHeard[server] = (number == 2 -> floorHeard[server] : 0);
    termHeard[server] = (number == 0 -> 0 : larger(term[server], (number == 2 -> termHeard[server] : 0)))
}

/* While no disk is bad, a majority of the disks has all that is committed, so that the next may go bad. */
#define hasCommitted(server) (server < SERVERS && length[server % SERVERS] - lastIsUnsynced[server % SERVERS] >= committedLength && \
    entry(server % SERVERS, committedLength) == committed[committedLength - 1])
#define checkCopies assert(badDisk != NOBODY || committedLength == 0 || \
    isQuorum(hasCommitted(0) | hasCommitted(1) << 1 | hasCommitted(2) << 2 | hasCommitted(3) << 3 | hasCommitted(4) << 4, committedLength))

inline noteRecovery(server) {
    badDisk = (badDisk == server && isOpen[server] && positionOf(server) >= floorOf[server] -> NOBODY : badDisk);
    checkCopies
}

inline restart(keptLength) {
    restartsLeft--;
    truncate(self, keptLength);
    lastIsUnsynced[self] = 0;
    become(self, FOLLOWER);
    for (i : 0 .. SERVERS - 1) {
        sameRun[i] = sameRun[i] & ~(has(SAME_RUN) << self)
    }
    hasFenced[self] = 0;
    floorOf[self] = 0;
    isOpen[self] = !has(SHUT_GATE);
    beginPass(self, has(SHUT_GATE))
}

inline restartFromOldDisk(keptLength, oldTerm) {
    badDisk = self;
    term[self] = oldTerm;
    hasVoted[self] = 0;
    restart(keptLength)
}

#define mayRestart(disk) (restartsLeft > 0 && (RESTARTERS & bitOf(self)) && (DISKS & disk))
#define mayGoBad(disk) (mayRestart(disk) && (badDisk == NOBODY || badDisk == self))
#define knownLength (has(NEWEST_MEMBERS) -> lengthOf(newestHeard[self]) : length[self])
#define heardFrom(set) (((set) & ~answered[self]) == 0)
#define admitsNewcomer ( \
    (!(established(knownLength) & bitOf(self)) || !has(NEWCOMERS_ONLY)) && \
    (current(knownLength) == established(knownLength) || (!has(NOT_WHILE_JOINT) && heardFrom(current(knownLength)))) && \
    isMajority(answered[self], established(knownLength)) && leaderHeard[self])
#define leaverIsAccountedFor (!REPLACING || knownLength < 2 || finalHeard[self] == HALF_OF_NEW || heardFrom(OLD) || !has(ASK_LEAVER))
#define isFull ((heardFrom(members(knownLength)) && leaverIsAccountedFor) || admitsNewcomer)
#define canSpare(list) (heardFrom(list) || 2 * (count((list) & ~answered[self]) + 1) <= count(list))
#define sparesTheSilent (isWide(knownLength) && (has(EACH_LIST) -> \
    canSpare(current(knownLength)) && canSpare(established(knownLength)) : canSpare(members(knownLength))))
#define passIsOver (isFull || sparesTheSilent || (!has(ALL_ANSWERS) && isQuorum(answered[self], knownLength)))
#define mustFence (WIDE && !isFull && !leaderHeard[self] && !hasFenced[self] && (isOpen[self] -> has(CLOSED_TO_SINK) : has(CLOSED_TERM)))
#define mustConfirm (isWide(length[self]) && has(CONFIRMED_VOTES))
#define mayElect(voter, candidate) (isOpen[voter] && (positionOf(candidate) >= floorOf[voter] || !has(FLOOR)))
#define isKnownMember ((members(length[self]) & bitOf(self)) && \
    ((OLD & bitOf(self)) || isQuorum(knewNewcomer, length[self]) || !has(KNOWN_CANDIDATE)))
#define holdersOfLast (supporters[self] | (lastIsUnsynced[self] -> 0 : bitOf(self)))

proctype Server(byte self) {
end:
    do
    :: d_step { mayRestart(GOOD_DISK) -> restart(length[self] - lastIsUnsynced[self]) }
    :: d_step { mayGoBad(EMPTY_DISK) -> restartFromOldDisk(0, 0) }
    :: d_step { mayGoBad(OLD_DISK) && length[self] == 2 -> restartFromOldDisk(1, entry(self, 1)) }
    :: d_step { mayGoBad(OLD_DISK) && length[self] > 0 -> restartFromOldDisk(length[self], entry(self, length[self])) }
    :: d_step {
        pass[self] == 1 && passIsOver && has(SECOND_PASS) ->
        fence[self] = (mustFence -> termHeard[self] + 1 : 0);
        beginPass(self, 2)
    }
    :: d_step {
        pass[self] == 1 + has(SECOND_PASS) && passIsOver ->
        floorOf[self] = floorHeard[self];
        hasFenced[self] = hasFenced[self] || fence[self] > 0;
        if
        :: !isOpen[self] ->
            follow(self, termHeard[self]);
            hasVoted[self] = hasVoted[self] || has(SPENT_VOTE)
        :: else
        fi;
        isOpen[self] = 1;
        beginPass(self, 0);
        noteRecovery(self)
    }
    /* Below its floor it asks again, since the entry may have vanished. During a change that is too many states. */
    :: d_step { !REPLACING && pass[self] == 0 && positionOf(self) < floorOf[self] -> beginPass(self, 1) }
    :: d_step {
        (CANDIDATES & bitOf(self)) && role[self] != LEADER && term[self] < TERMS && mayElect(self, self) && isKnownMember ->
        term[self]++;
        hasVoted[self] = 1;
        become(self, CANDIDATE);
        supporters[self] = bitOf(self)
    }
    :: d_step {
        role[self] == CANDIDATE && isQuorum(supporters[self], length[self]) && mustConfirm ->
        role[self] = CONFIRMING;
        confirmers[self] = bitOf(self)
    }
    :: d_step {
        (mustConfirm -> role[self] == CONFIRMING && isQuorum(confirmers[self], length[self]) :
            role[self] == CANDIDATE && isQuorum(supporters[self], length[self])) ->
        /* One leader a term, and it has all that earlier terms committed. */
        assert(!(termsLed & bitOf(term[self])));
        for (i : 1 .. committedLength) {
            assert(term[self] < committedInTerm || entry(self, i) == committed[i - 1])
        }
        termsLed = termsLed | bitOf(term[self]);
        become(self, LEADER)
    }
    /* The second entry follows once the first has committed, as a change of members must. */
    :: d_step {
        role[self] == LEADER && length[self] < ENTRIES && !lastIsUnsynced[self] &&
        (length[self] == 0 || entry(self, 1) == committed[0]) ->
        length[self]++;
        entry(self, length[self]) = term[self];
        lastIsUnsynced[self] = 1;
        knewNewcomer = knewNewcomer | (REPLACING << self);
        supporters[self] = 0
    }
    :: d_step { lastIsUnsynced[self] -> lastIsUnsynced[self] = 0 }
    :: d_step {
        role[self] == LEADER && length[self] > 0 && entry(self, length[self]) == term[self] &&
        isQuorum(holdersOfLast, length[self]) ->
        for (i : 1 .. length[self]) {
            assert(i > committedLength || committed[i - 1] == entry(self, i));
            committed[i - 1] = entry(self, i)
        }
        committedInTerm = (length[self] > committedLength -> term[self] : committedInTerm);
        committedLength = larger(committedLength, length[self]);
        checkCopies
    }
    od
}

#define isBehind (length[self] > 0 && entry(peer, length[self]) != entry(self, length[self]))

/* What one server asks of another. */
proctype Calls(byte self, peer) {
end:
    do
    :: d_step {
        pass[self] > 0 && !((answered[self] | SILENT) & bitOf(peer)) ->
        follow(peer, fence[self]);
        lastIsUnsynced[peer] = lastIsUnsynced[peer] && !has(SYNCED_ANSWER);
        i = length[peer] - lastIsUnsynced[peer];
        i = (i == 0 -> 0 : 4 * entry(peer, i) + i);
        answered[self] = answered[self] | bitOf(peer);
        newestHeard[self] = larger(newestHeard[self], i);
        finalHeard[self] = finalHeard[self] + (finalHeard[self] < HALF_OF_NEW && hasFinal(peer));
        floorHeard[self] = larger(floorHeard[self], i);
        leaderHeard[self] = (REPLACING || (WIDE && pass[self] == 1) || !has(NEWCOMERS_ONLY)) &&
            ((leaderHeard[self] && (term[peer] <= termHeard[self] || !has(LATEST_LEADER))) ||
            (role[peer] == LEADER && (term[peer] >= termHeard[self] || !has(LATEST_LEADER))));
        termHeard[self] = larger(termHeard[self], term[peer])
    }
    :: d_step {
        role[self] == CANDIDATE && mayElect(peer, self) && positionOf(self) >= positionOf(peer) &&
        (term[self] > term[peer] || (term[self] == term[peer] && !hasVoted[peer])) ->
        follow(peer, term[self]);
        hasVoted[peer] = 1;
        supporters[self] = supporters[self] | bitOf(peer);
        sameRun[self] = sameRun[self] | (WIDE << peer)
    }
    /* It is asked for the same vote again. */
    :: d_step {
        role[self] == CONFIRMING && (sameRun[self] & ~confirmers[self] & bitOf(peer)) &&
        mayElect(peer, self) && positionOf(self) >= positionOf(peer) &&
        term[self] >= term[peer] ->
        follow(peer, term[self]);
        hasVoted[peer] = 1;
        confirmers[self] = confirmers[self] | bitOf(peer)
    }
    :: d_step {
        role[self] == LEADER && length[self] > 0 && isOpen[peer] && term[self] >= term[peer] ->
        follow(peer, term[self]);
        become(peer, FOLLOWER);
        if
        :: isBehind ->
            length[peer] = length[self];
            entry(peer, 1) = entry(self, 1);
            entry(peer, 2) = entry(self, 2)
        :: else
        fi;
        lastIsUnsynced[peer] = 0;
        knewNewcomer = knewNewcomer | (REPLACING << peer);
        supporters[self] = supporters[self] | bitOf(peer);
        noteRecovery(peer)
    }
    od
}

/* Server 0 leads term 1. A newcomer has passed its gate, and passes it again if it restarts. */
init {
    byte server, peer;
    atomic {
        for (server : 0 .. SERVERS - 1) {
            isOpen[server] = 1;
            term[server] = 1;
            hasVoted[server] = 1;
            run Server(server);
            for (peer : 0 .. SERVERS - 1) {
                if
                :: peer != server -> run Calls(server, peer)
                :: else
                fi
            }
        }
        role[0] = LEADER;
        termsLed = bitOf(1)
    }
}
