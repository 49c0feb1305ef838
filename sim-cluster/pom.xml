<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidelock</groupId>
    <artifactId>tidelock</artifactId>
    <version>0.7.0</version>
  </parent>
  <!-- Apart from sim, whose tests then need not wait for those of the server, and since it needs a JVM of its own kind. -->
  <artifactId>tidelock-sim-cluster</artifactId>
  <properties>
    <!-- Only against hangs. The seeds yield their cores to all other tests, so they take as long as those do. -->
    <test.timeout>45m</test.timeout>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-sim</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-server</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- For its disk in memory. -->
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Eight seeds at once, so that the tests which run beside them keep their cores. -->
          <argLine>--sun-misc-unsafe-memory-access=allow -Djava.util.concurrent.ForkJoinPool.common.parallelism=7 @jvm.options -Dorg.slf4j.simpleLogger.log.dev.tidelock=off</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
