<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidelock</groupId>
    <artifactId>tidelock</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tidelock-cli</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-compiler</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-server</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
