package dev.tidelock.sim.servers.operator;

import dev.tidelock.cluster.api.Move;
import dev.tidelock.sim.servers.judge.Division;
import dev.tidelock.sim.servers.world.World;

/** What an operator may do in a storm to the connector that has partitions. */
enum PartitionCommand implements Kind {
    /** Mostly with the division that it last asked for, and so as a change partition by partition. */
    DEPLOY(8),
    /** Stops the writer and empties the connector first, so that the new division is seldom refused. */
    REPARTITION(5),
    PREVIEW(1),
    CHANGE_ONE(2),
    UNDEPLOY(1),
    FORCE(2),
    PURGE(2),
    MOVE(4),
    DROP_LETTERS(2),
    QUESTION(3);

    private final int weight;

    PartitionCommand(int weight) {
        this.weight = weight;
    }

    @Override
    public int weight() {
        return weight;
    }

    void run(Stage stage, Family family) {
        World world = stage.world;
        int one = world.random.nextInt(Division.MOST);
        int any = world.chance(0.6) ? Division.WHOLE : one;
        Shape shape = world.pick(family.shapes);
        switch (this) {
            case DEPLOY -> family.deploy(world.chance(0.8) ? family.lastAsked : family.anyDivision(), shape, true);
            case REPARTITION ->
                family.whileWriterRests(() -> {
                    family.purge(Division.WHOLE);
                    family.dropLetters();
                    family.deploy(family.anyDivision(), shape, true);
                });
            case PREVIEW -> family.deploy(family.anyDivision(), shape, false);
            case CHANGE_ONE -> family.changeOne(one, shape);
            case UNDEPLOY -> family.undeploy(any, false, false);
            case FORCE -> family.undeploy(any, true, false);
            case PURGE -> family.purge(any);
            case MOVE -> {
                String server = world.chance(0.8) ? stage.anyServer() : null;
                var request = new Move(family.nameOf(any), server, server == null);
                stage.desk.ask(request.toString(), admin -> admin.move(request));
            }
            case DROP_LETTERS -> family.dropLetters();
            case QUESTION -> Command.question(stage, family.nameOf(any));
        }
    }
}
